# An empty object was reported as an outage

Found by a model tester, on real processes.

**Symptom.** With one object of 0 bytes, a read from a time never ended, and the status showed `object_store_failing`.

**Cause.** S3 answers a ranged GET of an empty object with status 416, which counted as a failure of the store.

**Fix.** Every range starts at 0, so that status is decoded as empty content. The object is then corrupt, like any other truncated one.

**Cost.** None.

**Tests.** `S3ObjectStoreTest.decodesAnEmptyObject`.
