# A commit with a wrong checksum replaced a good snapshot

A model tester found this by reading, and the simulation confirmed it.

**Cause.** A broker verified each part, but not the checksum of the whole. A client that declared a wrong one replaced its own snapshot with one whose load failed with `CORRUPT_DATA`.
It takes a faulty client of the wire protocol: the Java client computes both checksums from the same buffer.

**Fix.** A CRC is linear, so the parts' headers determine the checksum of the whole. A broker remembers the headers of the parts that it has stored, and reads the first 8 bytes of the others.
It refuses a mismatch with `INVALID_ARGUMENT`. A client that sends different contents for one part index through two brokers can still defeat the check, since a delayed put can land after any check.

**Cost.** After a change of broker, a commit reads up to 16,384 headers, 128 at a time.

**Test.** `SnapshotOutcomeTest.keepsSnapshotIfCommitDeclaresWrongChecksum` and `commitsPartsThatPassedThroughAnotherBroker`.
