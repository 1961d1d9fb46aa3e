# An unreadable sector prevented a start

A model tester found it on real processes. One block that failed with EIO, even an unused one, ended every start of its target, with no file name.

**Cause.** Only a wrong checksum counted as corruption.

**Fix, in part.** A failed read of a copy of the manifest or identity counts as its corruption. The error for a data file names it, and still ends the start.

**What failed.** Bad blocks of data files were first read as zeros, which fail their checksum. A second model tester showed that transient read errors
on two targets then lost an acknowledged record: the zeros looked like a torn write, and the shorter end was recorded for good. That is worse
than a refused start, so it is undone, also in the scrub. A next attempt must store no end position and no damage that rests on a failed read.

**Test.** `refusesToStartRatherThanTakeUnreadableTailForTornWrite` fails with the zeros. It and three cases that are expected to fail are in `DamageScopeTest`.
