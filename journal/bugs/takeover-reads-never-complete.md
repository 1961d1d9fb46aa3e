# Takeovers never completed behind a long queue of reads

A model tester restarted all brokers under a load on 500 streams, with disks that read 500 MB/s. After 103 s, 382 streams were still unavailable, and none had recovered for 87 s.

**Causes.**

- A target served reads in their order of arrival, however old. Once the queue exceeded the broker's timeout of 2 s, every result was discarded, and the repetitions kept the queue full.
- In the active WAL file, each entry cost a direct read of 256 KiB that no other stream shared. So each of many streams read most of the file.

**Fix.** `ReadQueue` refuses a read that has waited for half of the timeout, in both of its queues. The reads that it serves then arrive in time. `WalFile` reads only the blocks of entries
that are far apart. A window of reads in the broker was rejected: it would limit every takeover by the round trip.

**Cost.** A read that has waited between 1 and 2 s is repeated. Saturated disks still serve hedged reads and those of replaced owners: with reads of 600 ms, the simulation's 120 streams needed 42 s,
and 6.4 reads each.

**Tests.** `ReadBacklogTest`, `SparseReadTest`.
