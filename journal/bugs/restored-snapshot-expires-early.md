# A load of a restored snapshot expired at its replacement

A model tester replaced a restored snapshot during its load, which failed with `EXPIRED` after 0.1 s.

**Cause.** The parts are under the old cluster's prefix, which only the current snapshot's record named.

**Fix.** The metadata keeps the records of replaced snapshots, with a limit for each prefix. Trying each origin's prefix could have found another upload with the same id.

**Test.** `SnapshotOutcomeTest.restoredSnapshotStaysReadableAfterReplacements`.
