# The scrub stored a read error as corruption

A model tester saw on real processes that a takeover had not ended 40 s after its fault did. Target c was stopped, b restarted with a flipped bit, and the reads of a failed for 12 s.
In the simulation, it never ended in 6 of 12 seeds.

**Cause.** The scrub took a failed read for a corrupt entry, and the manifest kept that for good. With two damaged members no takeover is provable, and the status advises `accept-loss`.

**Fix.** A failed read, of the scrub or for a broker, marks its extent in memory until the scrub reads it. `SegmentStatus.readability` reports that. The audit then replaces the copy, and a takeover still trusts its last index.

Two related faults are fixed too:

- A read that met a bad block dropped the entries before it. So two copies with different bad blocks could both be useless.
- The read probe read only a file's first block. A target whose other blocks failed counted as a copy for up to 30 s. The probe now also reads a random block, whose failure starts a scrub. One bad first block no longer makes the whole target unreadable.

**Cost.** One field in wire version 3, and two more reads of 4 KiB a second. A single bad block that nothing reads still waits for the scrub.

**Test.** `ReadErrorTest.completesTakeoverOnceReadsOfOnlyGoodCopyRecover`, `ScrubTest.reportsFailedReadsOnlyUntilTheyRecover`, `DamageScopeTest.returnsEntriesBeforeUnreadableBlock`,
and the last fault of `UnreadableCopyTest.copiesSegmentOfRunningTargetThatCannotRead`.
