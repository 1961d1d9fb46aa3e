# A repair's copy filled two targets

A model tester found it on real processes. During an object store outage, the restarts of two targets started a copy of the whole backlog. Writes got `NO_SPACE` until the outage ended.

**Cause.** A member that lacked a few entries counted as no copy. A copy that restored a quorum could take the last space. And only a roll deleted an abandoned copy, which full targets rejected.

**Fix.** The owner copies only the entries that lack a second copy, and the controller splits the segment there. A copy starts only on targets with space for it, and stops when one becomes full.
`DiscardSegment` then frees it without a roll.

The first version also discarded a copy that had only outrun spill. A target now warns one WAL file before it is full, and the copy pauses until the next probe.

**Cost.** Records whose second copy does not fit keep one copy, under `replica_damaged`. Such a copy could not complete before either, unless it fit in the last four WAL files.

**Test.** `RepairSpaceTest`, with one test for each cause.
