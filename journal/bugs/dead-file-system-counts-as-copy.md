# A dead file system counted as a copy

A model tester found it on real processes. During an object store outage, the volume of one of a segment's two members shut down, and its process kept running.
The records stayed on one disk for over 70 s, with no `replica_damaged`.

**Cause.** A target answers the audit from memory, and the audit trusted every answer.

**Fix.** A copy counts only while its target syncs probes and reports that it can read. Each second, a target opens one WAL file and one spill file, and reads a block
of each past the page cache. A failure, or a read that takes 2 s, clears `TargetStatus.readable` and shows as `replica_damaged`.

A read of each segment by the audit was not built. It would queue behind cold readers, and its timeouts would start needless copies.

**Cost.** Two reads of 4 KiB a second on each target.

**Test.** `UnreadableCopyTest.copiesSegmentOfRunningTargetThatCannotRead`: a dead file system, a dead spill volume, a hung disk and hung reads.
