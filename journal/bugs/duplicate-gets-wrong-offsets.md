# A repeated Kafka batch got other records' offsets

A model killed an endpoint under librdkafka producers that were past their first epoch. The delivery reports of a repeated batch had the offsets 0, 1, 2 and so on.

**Cause.** An outcome query needs the producer epoch of the write, and the cursor had room for it only in the first Kafka epoch. Otherwise the endpoint answered `DUPLICATE_SEQUENCE_NUMBER` with the base offset -1.
librdkafka takes that as a success, and counts up from the base (`rd_kafka_msgq_set_metadata`).

**Fix.** The new command `FindBatch` finds a producer's sequence in any of its epochs. It replaces both the endpoint's table of recent batches and the outcome query, and a failed search gets a retriable error.
`DUPLICATE_SEQUENCE_NUMBER` remains for a batch that has expired or is unreadable. Its base offset is minus its length, so no client reports another record's offset.

**Rejected.** A larger cursor would cover only the last write's epoch. A search by the endpoint would read all producers' records, and need the right `read`.

**Cost.** One command in schema version 6, and an open and a search for each repeated batch. An endpoint of 0.6.0 cannot answer a repeat while its brokers are older.

**A bug in the first fix.** A model repeated a batch after a restart, and each owner in turn exited. `OffsetSearch` had released the fetched entry before the comparison read it, which cached entries hid. It now retains the entry for its callback.

**Tests.** `KafkaProduceIT.duplicateGetsItsOffsetAfterManyOpensInALaterEpoch` and `duplicateGetsItsOffsetAfterARestartOfTheBrokers`.
