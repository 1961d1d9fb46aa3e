# One read of a slow disk exceeded the broker's timeout

A model tester attacked [the fix of the read queue](takeover-reads-never-complete.md) with a latency of 10 ms for each direct read. After a restart of all brokers, 23 of 48 streams had recovered after 42 s.
Without that fix, 7 had.

**Cause.** A read collected up to 1 MiB, with up to one disk access for each entry. If that took over 2 s, its result was discarded, and the broker repeated the same read.

**Fix.** `EntryCollector` returns the entries that it has 1.5 s after the request arrived, but collects for at least 250 ms. The broker continues from there.
With reads of 15 ms, all streams recovered after 39 s, against none after 90 s without the fix; with 10 ms, after 33 s (one run each). A limit of 250 ms alone was tried first, and recovered only 4 streams in 42 s.

**What remains.** These disks need about 30 s to read the tails once. An owner that is replaced meanwhile discards what it has read, so a larger backlog may not end. That was not run.

**Test.** `EntryCollectorTest`. The simulation cannot show it, since its blocking calls take no time.
