# A load from a wrong bucket reports an intact snapshot as unreadable (open)

A model found it in the simulation, in a review of changed tests. The endpoint started to lead to another bucket between two
bucket checks, and the load failed with `UNREADABLE`.

**Cause.** A missing part counts as a lost one, without proof of the bucket that answered.

**Fix.** Not tried yet.

**Test.** `SnapshotFaultTest.reportsWrongBucketDuringLoadAsUnavailable` is expected to fail.
