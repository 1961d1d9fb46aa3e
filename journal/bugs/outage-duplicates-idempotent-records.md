# After an outage, librdkafka stored records twice, or failed for good

A model found it with idempotent producers and an outage of a minute. librdkafka 2.14 stored up to 11 acknowledged records twice. With 2.0.2, all eight producers ended with a fatal error.
Both also failed for good after a restore, a promotion or a re-creation of the stream.

**Cause.** The endpoint answered every gap in the sequences with `OUT_OF_ORDER_SEQUENCE_NUMBER`. The clients differ, by their source:

| The batch is | Java (`TransactionManager.canRetry`) | librdkafka (`rd_kafka_handle_idempotent_Produce_error`) |
|---|---|---|
| behind an unanswered one | Repeats both. | Starts a new epoch, and renumbers the unanswered batches of all topics, also committed ones. 2.0.2 can fail instead. |
| the oldest | Starts a new epoch. It needs this error after a batch has expired. | Fails for good. |

**Fix.** A gap gets `NOT_ENOUGH_REPLICAS`, which both repeat unchanged, until the batch is known to be the client's oldest. `ProduceSession` knows that when a connection goes back to it after a refusal:
Java repeats only its oldest batch, and librdkafka waits for all answers and starts again with its oldest. Then no earlier batch can come.
If the stream may have lost the producer's records, because it has none of them or has had a loss, the batch is stored and the sequences continue from it. Otherwise the client has skipped a batch, and gets the old error.
A batch directly behind a refused one is refused at once, without an open of its own.

**Rejected.**

- `UNKNOWN_PRODUCER_ID` after a loss is fatal in librdkafka for a batch that it has repeated, which is usual after an outage.
- Accepting any first batch of an unknown producer, as Kafka does, loses the refused batch before it: librdkafka takes the later success as its acknowledgement.
- A retriable error for every gap would make Java's producer wait out the delivery timeout of each batch behind an expired one.

**Cost.** A real gap takes one more round trip. A client that reconnects after each error gets the retriable one until its retries end.

**Tests.** `KafkaProduceIT.gapIsRetriedUntilTheClientHasNoEarlierBatch` and `oldestBatchContinuesInARecreatedStream`.
