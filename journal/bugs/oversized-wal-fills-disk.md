# An oversized WAL filled the disk

A model found it in a trial deployment. With `wal_size: 900TB`, a target wrote WAL files until only its reserve was free, which left nothing for spill.

**Cause.** Nothing compared `wal_size` with the file system.

**Fix.** A target refuses a `wal_size` above the size of its file system, before it creates a file. One that fits in principle is still created as far as there is space, since that space can return.
`cluster check` reads only configuration files, so it cannot know.

**Test.** `WalAllocationTest.refusesWalThatExceedsItsFileSystem`.
