# A merge put the only copies on two wrong directories

A model tester found it by reading, and a model reproduced it in the simulation. It was not run on real processes.

**How it showed.** During an object store outage, targets a and b start on empty directories. The
[limit on replaced disks](../directory-identity.md) keeps new segments on a and c. Target c fails just as the chain exceeds 32 segments.
The owner merges eight segments onto a and b, and c deletes its copies when it returns. After the operator has corrected both directories, no disk has those records.

**Cause.** `ChainCompactor` took the preferred ensemble without `ReplacedDisks.restrictEnsemble`.

**Fix.** It applies the limit. The other two writers of segments, `ChainWriter` and `ChainRepair`, did so already.

**Test.** `ChainCompactionTest.keepsRecordsWhenTwoWrongDirectoriesAreReverted`.
