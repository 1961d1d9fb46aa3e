# A repeated commit confirmed a snapshot that no target had recorded

A model tester found it on a real cluster, in 2 of 2 runs. The targets' disks hung during a store, which still succeeded. After a start of the controllers on older directories,
the cluster was `HEALTHY` with the previous snapshot.

**Cause.** The first attempt was answered with `UNAVAILABLE`. The retry found the snapshot in the metadata, and answered without the controllers, which alone wait for the targets.

**Fix.** That retry first sends a command without effect. So does the deletion of an id that is no longer known, which has no test.

**Cost.** One more entry of the controllers' log for each such retry.

**Test.** `SnapshotOutcomeTest.confirmsARepeatedCommitOnlyOnceTargetsHaveRecordedIt`.
