# A snapshot store that committed was reported as refused

`SnapshotRandomFaultTest` found this, and its assertion was then narrowed. A model tester repeated it on real processes: a store lost the answer to its commit, a successor
replaced the snapshot, and the store exited with 3.

**Cause.** The client confirmed a refusal by listing the current snapshots.

**Fix.** The metadata keeps a stream's last 4 replaced or deleted snapshots, and the highest id that it has forgotten. After its abort, the client repeats the commit. That succeeds for a known
snapshot, and is `UNAVAILABLE` for an id that may be forgotten. A confirmation that fails for another reason, such as a revoked right, is `UNAVAILABLE` too.

**Cost.** Up to 4 more records in the metadata of a stream with snapshots, and 8 after a restore.

**Test.** `SnapshotOutcomeTest`. `SnapshotRandomFaultTest` has its strict assertion again.
