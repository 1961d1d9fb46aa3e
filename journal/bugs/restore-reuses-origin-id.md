# A restore under an earlier origin's id wrote under the old prefix

A model tester restored blue as green, let a rule empty `blue/`, and restored green as blue. The new blue renewed its own objects to `green/origins/`, in 2 of 2 runs.

**Cause.** `restore` refused only the id of `--from`, and `OriginCopies` took the last distinct id for the cluster's own.

**Fix.** `restore` refuses the id of each origin. For a cluster that an earlier release has restored in that way, the own id is always last; that part has no test.

**Test.** `DamagedStreamRestoreTest.refusesClusterIdOfAnOriginWhoseObjectsHaveExpired`.
