# A new Kafka batch was acknowledged as a duplicate

A model found it with kafkajs 2.2.4, which rewinds its sequence after a failed send, also if that batch has committed. Its next record was acknowledged at the old batch's offset, and never stored.

**Cause.** The endpoint took any range of sequences below the producer's count for a duplicate. Kafka requires the bounds of a stored batch.

**Fix.** A repeat succeeds only if the stream has equal records at its sequences. [`FindBatch`](duplicate-gets-wrong-offsets.md) carries their CRC32C, and the owner compares it with the log.
The client merges writes into larger batches, so the log lacks their bounds. The cursor therefore stores the last batch's length, and a batch that overlaps that one must match it. Any other gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.

A new batch that equals a stored one in both sequences and records is the same request as its repeat, so no server can tell them apart.

**Rejected.** Comparing only the bounds would still acknowledge other records of the same count, as Kafka does.

**Cost.** None for a batch that is not repeated.

**Test.** `KafkaProduceIT.refusesAnotherBatchWithCommittedSequences`.
