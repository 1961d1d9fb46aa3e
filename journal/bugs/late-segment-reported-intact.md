# A segment that was indexed late reported a lost tail as intact

A model tester found it by reading, and a unit test confirmed it. A start lost the WAL file with a segment's tail, and could not read the footers of the
spill files with the rest. Once they were readable, the segment reported `intact=true` with a short end, which a takeover trusts.

**Cause.** A start marks only the segments that it has indexed as damaged.

**Rejected.** Repeating that check when a footer becomes readable. The location of the loss is not stored, so a restart before then had the same result.

**Fix.** If entries of unknown segments are lost while a range is unindexed, the manifest's `lastDamagedRun` rises to the run of the loss.
A failed read alone never raises it.

**Cost.** After both faults on one target, none of its segments up to that run is intact, so their owners copy them.

**Test.** `DamageScopeTest.distrustsSegmentOfLateFooterWhoseTailWasInLostWalFile` and `distrustsSegmentOfLateFooterAfterAnotherRestart`.
