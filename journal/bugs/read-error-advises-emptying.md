# A read error at a start advised emptying the directory

A model tester found it by reading. With EIO on both copies of `identity` or of `manifest`, the start failed as if both were corrupt,
and its message offered to empty the directory. The error may be transient, so that would discard intact records.

**Cause.** `Disk.readRedundantFile` reported a failed read as corruption.

**Fix.** It throws `UnreadableCopyException`. A valid other copy still replaces the file. Otherwise the start names the read error, and says to keep
the directory. The exit code is 1, as before, so systemd starts the node again.

**Test.** `DamageScopeTest.namesReadErrorOfBothCopiesAndStartsOnceReadsRecover`.
