# Smaller leads in the Kafka endpoint

A model found these by reading.

| Lead | Result |
|---|---|
| A fetch that ended while its reader opened had no error, and the high watermark -1. librdkafka stores that value. | Fixed. The response waits up to 500 ms for the open, and then has a retriable error. Omitting the partition would make Java's consumer discard the whole response. `KafkaGroupIT.clientWithoutEpochsKeepsItsOffsetOutOfARecreatedStream` checks it. |
| A producer reports its own timestamp, not the stream's. | Open. An acknowledgement has no timestamp, so a fix changes the append path's wire format, or searches the log for each batch. `KafkaProduceIT.reportsTheStoredTimestamp` is expected to fail. |
| A commit to an unavailable stream delays the heartbeats behind it by `--timeout`. | Unchanged, and not reproduced. Responses must keep their order. At worst the member's session ends, and it joins again. |
| The rebalance timeout has no bound. | Unchanged. It is the members' `max.poll.interval.ms`, and a silent member still leaves after its session timeout. |
| A model showed that a running member whose commit has no epoch stops after a loss, also at an offset below it. The [refusal of such commits](resumed-consumer-misses-truncation.md) caused this; before, it could skip records. | [Fixed](loss-stops-running-java-consumer.md). |
| A model showed that a [paused commit](paused-endpoint-reverts-commit.md) still overrides a `reader set` from the connection's last offset up to the commit's. | [Fixed](paused-commit-overrides-reader-set.md). |
| A position without a leader epoch is unchecked on a new connection. | Open, and no fix was tried. Its fetch equals that of a consumer which has chosen the offset in the new history. `KafkaGroupIT` has a case that is expected to fail. |
| A client with `read` and `monitor` can change any group. | Open, and no fix was tried. It needs a right of its own for endpoints. `ReaderRightsTest` has a case that is expected to fail. |
