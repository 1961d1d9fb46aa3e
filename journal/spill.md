# Spill

## Problem

The WAL holds 30 s, and the object store can be down for minutes. The target must keep accepting entries with the WAL
capped, serve the backlog, and recover by itself when even the spill space is full.

## Decisions

The alternatives here were rejected by reasoning, and were not built.

**Copy and regroup, instead of renaming the WAL file.** A rename costs no I/O on one device, but the pool then has to zero a
new file, which writes as much. The renamed file would also keep its probes, padding and trimmed entries, and need the WAL's
dense index in memory. A spill file has each segment's entries together, and its seek index on disk.

**Direct I/O in transfers of 1 MiB.** On ext4, a buffered 32 MiB file is written back in one burst at its sync, ahead of the
WAL's writes.

**One manifest write adds the copy and removes the source.** A restart sees exactly one of them, so recovery never merges
overlapping ranges. A spill file that the manifest does not list is deleted.

**Small copies have a reserve.** The first design reserved only WAL files. But probes fill a file in about a minute, and one
checkpoint or barrier in it pins it. With spill full, the reserve would be gone in minutes, and with it the takeovers that
offload needs to free space. So large copies stop early, and a file that is almost all probes can still be spilled.

**Compaction is the same copy.** An idle stream's last checkpoint is never trimmed, and would pin a 32 MiB spill file. A
file that is down to an eighth is copied like a WAL file, which rewrites at most about a seventh of a backlog.

**Memory is not strictly constant.** Each section has a descriptor on the heap, estimated at 250 bytes: 17 MB for a backlog
of 90 GB with 24 streams in every file. Keeping them on disk too would make each trim read footers. With thousands of
active streams on one target, that would be the next step.

## Measurements

`TargetBenchmark` with 100,000 entries/s of 3,000 B for 18 s, no trim and a 2 GiB WAL; one run, on a machine with a load
average of 28. One spill thread kept up with 300 MB/s, and no entry was rejected. Latency: p50 1,558 µs, p99 11,775 µs,
p99.99 43,487 µs. After a restart, one read thread returned all 5.4 GB in 11.7 s.

Spill is not rate-limited beyond its transfer size: it runs one file at a time, and only below the low watermark.
