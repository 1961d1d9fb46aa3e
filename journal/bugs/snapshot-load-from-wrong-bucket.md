# A load from a wrong bucket reported an intact snapshot as unreadable

A model found it in the simulation, in a review of changed tests. The endpoint started to lead to another bucket between two
bucket checks, and the load failed with `UNREADABLE`.

**Cause.** A missing part counted as a lost one, without proof of the bucket that answered.

**Fix.** The broker checks the bucket anew, and then needs a listing that lacks the part and shows the cluster's claim. Under an earlier cluster's prefix
there is no such claim, so a plain listing follows the check.

**Test.** `SnapshotFaultTest.reportsWrongBucketDuringLoadAsUnavailable` and `loadsSnapshotWhosePartIsFirstRequestedFromAnotherServer`.
