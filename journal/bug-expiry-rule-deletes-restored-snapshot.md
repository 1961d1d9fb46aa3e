# An expiry rule deletes a restored snapshot and the records that it holds

Open. A model tester found it on a real cluster, in 2 of 2 runs. A restored stream had a retention of 10 s, and a rule deleted objects older than 30 s under both
clusters' prefixes. The restored snapshot was not replaced in that time. Its load, and the read of the records that it holds, failed with `UNREADABLE`. The loss
is permanent.

**Cause.** `Archive` [renews objects](bug-snapshot-expires.md) only under the cluster's own prefix. The restored parts and records are under the origin's, where a
restored cluster must not write.

**Fix.** No fix was tried yet. The restored cluster would need copies under its own prefix.

**Test.** `ExpiryRuleTest.keepsRestoredSnapshotAndTheRecordsAfterIt`, which is expected to fail, at the load. It passes without the restore.
