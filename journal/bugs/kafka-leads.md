# Smaller leads in the Kafka endpoint

A model found these by reading.

| Lead | Result |
|---|---|
| A fetch that ended while its reader opened had no error, and the high watermark -1. librdkafka stores that value. | Fixed. The response waits up to 500 ms for the open, and then has a retriable error. Omitting the partition would make Java's consumer discard the whole response. `KafkaGroupIT.clientWithoutEpochsKeepsItsOffsetOutOfARecreatedStream` checks it. |
| A producer reports its own timestamp, not the stream's. | Open. An acknowledgement has no timestamp, so a fix changes the append path's wire format, or searches the log for each batch. `KafkaProduceIT.reportsTheStoredTimestamp` is expected to fail. |
| A commit to an unavailable stream delays the heartbeats behind it by `--timeout`. | Unchanged, and not reproduced. Responses must keep their order. At worst the member's session ends, and it joins again. |
| The rebalance timeout has no bound. | Unchanged. It is the members' `max.poll.interval.ms`, and a silent member still leaves after its session timeout. |
| A model showed that a running member whose commit has no epoch stops after a loss, also at an offset below it. The [refusal of such commits](resumed-consumer-misses-truncation.md) caused this; before, it could skip records. | Open, and no fix was tried. OffsetFetch could answer a stale row with the lower of its offset and the truncation, on a connection that knew the earlier history, and then admit that connection's commits. |
| A model showed that a [paused commit](paused-endpoint-reverts-commit.md) still overrides a `reader set` from the connection's last offset up to the commit's. | Open, and no fix was tried. The connection compares offsets, and would need the row's version. |
