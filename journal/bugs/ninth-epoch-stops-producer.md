# A producer with eight unresolved epochs stopped

Found by a model that read the code. If eight ended epochs waited for the object store, the producer rejected every write, against P6.

**Cause.** A fixed limit on those epochs.

**Fix.** Only the client's limit on sessions applies. An epoch costs 40 bytes per unknown write and a session on some brokers.

**Test.** `LateOutcomeTest.continuesHoweverManyEpochsWaitForOutcomes`, which replaces the test of the limit.
