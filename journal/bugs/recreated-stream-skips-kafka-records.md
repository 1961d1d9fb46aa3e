# Kafka consumers took two histories for one

A model paused a consumer at offset 10, deleted its stream, created it again and appended 30 records. The consumer continued at 10. The same happened after a promotion,
if the primary's loss and the promotion had both given generation 1 (`equal-generations-mix-histories`). A promotion could also lower the epoch, which stopped consumers for good.

**Cause.** The leader epoch was the count of the stream's losses, which is equal in many histories.

**Fix.** `LeaderEpochs` computes it from the stream id and the generation id, which the servers keep distinct. A consumer that validates an epoch of another stream, or of a generation that this cluster never had,
is truncated to the first retained offset: the clusters cannot know where such a branch began. For a position without an epoch, each connection remembers the epoch of its last reader of the topic.
A fetch that continues beyond that epoch's truncation gets `OFFSET_OUT_OF_RANGE`. Before it reports an offset beyond the end, the endpoint checks that the end belongs to the same history.

The epoch must also rise. Java's `Metadata` accepts a lower one with a new topic id, but librdkafka ignores it (`rd_kafka_toppar_leader_update`). Both ids do not fit in 31 bits,
so the epoch has 6 bits for the promotion's range, 18 for the stream in it, and 7 for the losses. It falls once after 63 ranges, or 250,000 creations in one range. A librdkafka client that runs across that must be restarted.

**Rejected.**

- Topic ids in Fetch 13: by librdkafka's source, it keeps its offset when the id changes.
- An undefined end offset for an unknown epoch: clients then apply `auto.offset.reset`, whose default skips to the end.
- A hash of the history, which does not rise.

**Cost.** A consumer of an unknown branch reads the retained stream again. A listing of all topics looks up each stream that has had a loss. Consumers that have seen the new epochs must be restarted after a rollback.
A position without an epoch is unchecked on a new connection, because the request then names no history.

**Tests.** `LeaderEpochsTest`, and `KafkaGroupIT.resumedConsumerDetectsARecreatedStream` and `clientWithoutEpochsKeepsItsOffsetOutOfARecreatedStream`.
