# An unreadable sector prevented a start

A model tester found it on real processes. One block that failed with EIO, even an unused one, ended every start of its target, with no file name.

**Cause.** Only a wrong checksum counted as corruption.

**What failed.** Bad blocks of data files were first read as zeros, which fail their checksum. A second model tester showed that transient read errors
on two targets then lost an acknowledged record: the zeros looked like a torn write, and the shorter end was recorded for good. That was undone.

**Fix.** A failed read of a copy of the manifest or identity counts as its corruption. In a data file, it leaves an `UnindexedRange`:

- A block after a readable end of the log is ignored.
- Otherwise the file is neither sealed, spilled nor recycled, and the target reads it again each second. It indexes the entries when that succeeds.
- Meanwhile a segment whose tail the range may hide reports `END_UNKNOWN`, which a takeover treats as no reply. No read of that run answers `ENTRY_NOT_FOUND`.
- The range is discarded once it affects no segment that the target or its metadata knows. A delayed proposal can still add a segment that it hid, so the manifest records the run, and such a segment stays `END_UNKNOWN`.

Reporting `intact=false` was rejected: a takeover proceeds without one damaged member, which loses a record beside a rolled-back disk.

**Cost.** If another member has restarted too, the takeover of such a segment waits until the read recovers, or an operator declares the target lost. That includes idle streams that end before the block.
A WAL file with over 64 unreadable blocks still ends the start.

**Test.** `DamageScopeTest`, `ReadErrorTest.waitsForTailThatWasUnreadableAtStart` and `repairsSegmentsOfTargetThatStartsWithBadSectors`.
