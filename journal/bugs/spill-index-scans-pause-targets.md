# Scans of the spill index paused the targets

A model tester found it on real processes. After 3 minutes without the object store, with 2,000 active streams, a target's event loop used 223 ms of CPU time a second instead of 93, and writes were rejected.

**Cause.** The search for files to compact visited each section of each spill file once a second. Each audit and fence visited all sections of its segment twice, and the scrub listed its files through all sections.
Thread dumps after the first fix showed one more: each read counted the later sections of its segment, through `Stream.findFirst` on a view of a `TreeMap`.

**Fix.** Files and segments keep sums of their untrimmed bytes and entries, from which a gap follows too. The scrub takes its files from the WAL and spill.

**Not changed.** A start still reads each section. The heap's soft limit of 256 MiB makes the collector run often beside a larger index, on its own threads.

**Cost.** Three additions for each stored entry.

**Test.** `StoredSegmentTest`; nothing in the project tests the reads' scan. With that scan left, the tester's case still failed, at 257 ms a second and a load average of 97. Without it, one run passed, at 121 ms and with no
rejected write, but the load average had fallen to 17, so the two are not comparable.
