# `replica_damaged` never ended for a corrupt copy

A model tester found it on real processes. Corruption in a repair's copy kept the cluster `DEGRADED` after all records were offloaded.

**Cause.** A copy's id is above the open segment's, so targets could not tell that it had left the chain, and never deleted it.

**Fix.** The owner rolls after its last copy.

**Cost.** One more segment for each repair.

**Test.** `UnreadableCopyTest.endsReportOfCorruptCopyWithItsOffload`.
