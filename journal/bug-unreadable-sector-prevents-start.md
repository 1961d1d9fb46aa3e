# An unreadable sector prevented a start

A model tester found it on real processes. One block that failed with EIO, even an unused one, ended every start of its target, with no file name.

**Cause.** Only a wrong checksum counted as corruption.

**Fix.** A failed read of a copy of the manifest or identity counts as its corruption. A failed read of a data file is repeated block by block, and bad blocks read as zeros, which fail their checksum.
If no sampled block of the file is readable, the error stands and names the file, because the device may return. Spill never drops an unreadable entry, for the same reason.

**Test.** `DamageScopeTest`.
