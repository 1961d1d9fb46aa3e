# The WAL

## Problem

A target must sync up to 300,000 entries/s or 300 MB/s from many streams at close to the device's latency, and after a
restart it must tell a torn write from corruption. Earlier fio runs fixed the write mode: overwriting allocated blocks
with `O_DIRECT | O_DSYNC` takes 171 µs for 64 KiB, against about 420 µs buffered and 800 µs on a growing file.

## Decisions

Unless it has a number, an alternative was rejected by reasoning and was not built.

**One write in flight.** Overlapping writes could hide part of the wait for the previous one. But then a power loss can
leave a hole before a valid group, and a hole no longer proves corruption. The event loop copies each entry once into an
aligned buffer; the writer thread adds the checksum and writes. That is two thread hand-offs for each group.

**A manifest instead of file headers.** Files are recycled out of order, since an idle stream pins an old one, so a gap
in the generations cannot show that a file is missing. The manifest lists what must exist. It also gives six spare files
their generation ahead of time, so a file switch costs the writer one `open`. It is overwritten in place, in two copies:
replacing it by a rename needs a free block, and a full disk could then never record the deletion that frees space.

**A random nonce beside the generation.** The scan looks for valid groups at every block boundary after a bad one. With a
predictable generation, a record's payload could imitate a group.

**Damage to the last write counts as torn.** Reporting it as corruption would make a power loss everywhere leave two or
three members not intact, and the stream unavailable. Undetected, it is a rolled-back disk, which takeovers tolerate. An
empty group after 50 to 100 ms of idleness narrows the window.

**`intact` is tracked by run.** A segment is written in one run, and so is a WAL file. One integer in the manifest, the last
damaged run, covers every segment that a corrupt group could have held, and leaves later segments trusted.

**The whole pool is written before the target serves.** Until 0.1.0 it grew on demand, because zeroing everything first
means 27 GB for six targets with 4.5 GiB each on one disk, while with trim 1 to 2 s behind the pool stopped at 448 MiB for
90 MB/s and 864 MiB for 300 MB/s. With fewer than three spares left, a new file was sparse (252 µs a write instead of
158 µs). That was the wrong trade: the pool grows exactly when the load steps up or offload falls behind, and zeroing then
doubles the bytes that the disk takes. At venue peak on tmpfs, 6 of 11 warmed runs had a p99 over 50 ms with growth, and 0 of
14 with a prototype that preallocated; those runs differ in other settings too.

- Creation in the background remains for two cases: the file system was full, or a file of another size is replaced. Files that do
  not exist no longer count as free, so no entry is admitted on the promise of one.
- The spill threshold follows the files that exist. A quarter of a `wal_size` that does not fit can exceed all of them, and
  every entry would then be copied to a spill that has no space.
- `fallocate` is no substitute: the first synced write to an unwritten extent commits the file system's journal.
- The costs: a new disk joins later, by `wal_size` over the disk's bandwidth. A WAL that does not fit leaves spill only one file
  above the reserve. A sparse file of 0.1.0 keeps its holes until its first use.

**The WAL's index is dense, although the plan was a sparse one.** With 24 interleaved streams, a sparse index makes each
stream's reader scan everyone's bytes: 24 times the data. At 20 MB/s of ingest, an offload that has fallen behind would need
480 MB/s just to keep pace. Two `int`s an entry (72 MB for 30 s at 300,000 entries/s) let a reader copy only its own
frames, and the page cache shares the device reads between streams.

**A failed write ends its segments, not the process.** The file is sealed before the failed group, and nothing is
retried. A target on a disk with a transient error returns without an operator.

## Measurements

`TargetBenchmark` in the storage tests: 24 streams, open loop, scheduled `StoreEntry` to `Synced` over loopback, a 2 GiB
WAL, 3 s of warm-up, then 3 to 15 s. **The 32-core machine had a load average of 23 to 28 from other work, on the same
disk**, so these are upper bounds. The fio rows are from the minute before the first runs.

| Load | p50 µs | p99 µs | p99.99 µs |
|---|---|---|---|
| fio, 4 KiB | 222 | 2,211 | 5,996 |
| fio, 128 KiB | 218 | 1,220 | 5,406 |
| 1,000/s of 300 B | 714 | 2,571 | 5,655 |
| 300,000/s of 300 B, three runs | 821 to 901 | 4,847 to 5,427 | 10,671 to 11,503 |
| 100,000/s of 3,000 B | 3,911 | 13,247 | 20,111 |

The latency includes a loopback round trip and five thread wake-ups, which are slow on a busy machine. Under load an entry
also waits for the write in progress, so the floor is about 1.5 writes. The 300 MB/s row is unexplained: the same load with
spill had a p50 of 1,558 µs two minutes later (see [spill.md](spill.md)), which points to noise.

A second series ran on 14 pinned cores at a load average of 30 to 36, with fio at 205/481 µs (p50/p99) for 4 KiB:

| Load | p50 µs | p99 µs | p99.99 µs |
|---|---|---|---|
| 1,000/s of 300 B | 946 | 3,351 | 7,275 |
| the same on tmpfs | 576 | 3,929 | 7,139 |
| 300,000/s of 300 B, three runs, the slowest with a pretouched heap | 815 to 1,345 | 1,941 to 11,199 | 11,383 to 20,159 |
| the same on tmpfs | 411 | 1,488 | 8,791 |
| 100,000/s of 3,000 B | 2,265 | 12,527 | 20,767 |

Without a device the tail is still milliseconds, and runs differ fivefold, so much of it is scheduling and not the disk. The
distance to the floor needs a quiet machine. Spinning before the writer thread parks is the first thing to try there.

Start to first answered probe, including the event loops: 0.4 to 0.7 s on an empty directory, and 1.5 s with a full 2 GiB
WAL and 5.4 GB of entries in all. The scan is linear in the untrimmed WAL. An index on disk would avoid it, but would also leave
corruption unnoticed until a read.

Reading the last 2 s of 24 streams after a restart (179 MB, 600,000 entries) took 2,001 ms with one read thread and 893 ms
with four; one run each.

## What failed

- The first 300 MB/s run lost 183 MB between sender and target, and every later entry was rejected. The benchmark sent
  without checking `isWritable`, which on a cold JVM probably overran the connection's 128 MiB limit. With that check it
  did not recur.
- The crash property's first guard against a vacuous pass demanded an acknowledged entry in the final chain, which trim
  does not guarantee. It now counts checked entries, and also requires that writes resume at the end.

## Do the tests find bugs?

Seven were planted, one at a time: no `O_DSYNC`, no sync after the scan, no sync of a spill file, none of its directory,
deleting a spill file before the manifest omits it, ignoring the successor file's end position, and recycling a file during
a read. The tests caught the first six. The seventh got a test of its own, which catches it.

The crash property passed 3,000 seeds. Each of the four Jazzer targets ran for 60 s without a finding: 10 and 20 million
inputs for the WAL, and 95,000 and 173,000 for spill files.
