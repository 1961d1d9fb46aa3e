# A librdkafka group consumed nothing after an outage

A model let one of two members leave while the brokers were down. The other kept an empty assignment, with no error.

**Cause.** Metadata answered a failed lookup with an error of the topic, and no partition. librdkafka's group leader assigns the partitions of that response, and rebalances only when its list of topics changes.

**Fix.** The response lists partition 0 without a leader, as Kafka does. librdkafka then repeats its OffsetFetch without a limit, until the brokers return.

**Rejected.** Closing the connection would also fail the other topics of the request.

**Cost.** During an outage, a topic that does not exist is listed too.

**Test.** `KafkaGroupIT.listsThePartitionWithoutALeaderInAnOutage`.
