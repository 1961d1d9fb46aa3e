# Smaller leads in the Kafka endpoint

A model found these by reading.

| Lead | Result |
|---|---|
| A fetch that ended while its reader opened had no error, and the high watermark -1. librdkafka stores that value. | Fixed. The response waits up to 500 ms for the open, and then has a retriable error. Omitting the partition would make Java's consumer discard the whole response. `KafkaGroupIT.clientWithoutEpochsKeepsItsOffsetOutOfARecreatedStream` checks it. |
| A producer reports its own timestamp, not the stream's. | Open. An acknowledgement has no timestamp, so a fix changes the append path's wire format, or searches the log for each batch. `KafkaProduceIT.reportsTheStoredTimestamp` is expected to fail. |
| A commit to an unavailable stream delays the heartbeats behind it by `--timeout`. | Unchanged, and not reproduced. Responses must keep their order. At worst the member's session ends, and it joins again. |
| The rebalance timeout has no bound. | Unchanged. It is the members' `max.poll.interval.ms`, and a silent member still leaves after its session timeout. |
