# A commit with a wrong checksum replaces a good snapshot

A model tester found this by reading, and the simulation confirmed it. It is open.

**Cause.** A broker verifies each part, but not the checksum of the whole. A client that declares a wrong one replaces its own snapshot with one whose load fails with `CORRUPT_DATA`.
It takes a faulty client of the wire protocol: the Java client computes both checksums from the same buffer.

**Not fixed.** No fix was built. Parts can pass through several brokers, so a check must read every part's header: up to 16,384 requests within the commit's timeout.

**Test.** `SnapshotOutcomeTest.keepsSnapshotIfCommitDeclaresWrongChecksum`, which is expected to fail.
