# More active producers than rows evict each other

A model tester ran one stream without a fault, at about one write a second for each producer. With 9,500 producers, no write was rejected. With 10,100, 34% were rejected with `EPOCH_ENDED`,
beside about 4,700 evictions a second. All of 686,442 outcomes were true, and no record was repeated or reordered.

**Cause.** An open epoch needs one of 10,000 rows. Each evicted producer reopens at its next write, which evicts others. A write that is in transit when its epoch ends is rejected.

**Open; no fix was built.** Refusing the open instead would let crashed producers without a session timeout fill the table for good. Sending a rejected write again in the next epoch would change
what an epoch's end means to sessions and outcome queries, and the evictions would continue.

**Test.** `EvictionOrderTest.commitsEveryWriteOfMoreActiveProducersThanRows` is expected to fail. Its control has one producer less.
