# Catch-up reads

## A backlog on the targets

**Problem.** On [separate machines](separate-machines.md), a hot stream's backlog grew after an object store outage had ended.
A cursor had one fetch of 1 MiB in flight, so its rate was 1 MiB per round trip, disk read and transfer. And one connection
carried 60 MB/s, so a deeper pipeline to one target would not have been enough either.

**Choice.** `ReadAhead` reads index ranges in front of the cursor, from the least busy member of the ensemble.

- A cursor does not know where a fetch of 1 MiB will end. So a range is a count of entries, estimated from the last response
  for half of the largest response. If a response is short, the gap is read next. No message changed.
- Ranges by offset would be more even, but control entries have no offset, so the ranges would have to overlap. Not built.
- The window grows by one each time the cursor waits, so a slow reader holds few ranges. Searches end before it starts.
- Read-ahead retries nothing. After a failure the cursor makes its ordinary fetch, which handles trims, offload and expiry.

`BacklogReadTest` has round trips of 3 to 9 ms, 60 MB/s per connection, a stream of 48 MB/s and an outage of 2 s. The backlog
drains 2.9 s after the outage, which includes the uploads' backoff. With a window of 0 it has not drained at the test's limit of 5 s.

## A replay from the object store

**Problem.** The target is 2 million records/s for one reader, with the hot stream's ack p99 within 10%. It was 1.2 to 1.3 million,
and p99 rose by 70 to 120%. `workloads/cold-replay.yaml` measures it.

### Roofline

2 million records of 200 bytes are about 450 MiB/s with their headers. Objects are not compressed. The CPU times are from small
benchmarks on 16 cores with a load average of 40 to 60, so they are upper bounds.

| Stage | Limit | At 450 MiB/s |
|---|---|---|
| Prefetch | The reader needs objects in order, so the window drains at the slowest request: 96 MiB per 200 ms. | No margin. |
| Download | 2.3 to 3.3 ms per MiB over the first 500 requests, on two threads that uploads share. About half is the SDK's code for each request, not yet compiled. | 1 to 1.5 of 2 cores |
| Steps | 128 KiB per iteration of the event loop, and twice the stream's rate. | Needs an iteration in 280 µs. |
| Event loop | Two copies and a socket write. The download's thread verifies the checksums. | 12% of it, without the write |
| Credit | 1.5 to 2 MiB per round trip, with the reader's polling delay. | Enough up to 3 ms. Unchanged. |

### Changes

| Change | Its own gain |
|---|---|
| The object cache has 192 MiB instead of 128, so the window has 144 MiB. | 534 to 782 MB/s, in simulated time with 2 MiB objects. It costs up to 85 MiB more of the 512 MiB resident heap. |
| A step copies its own 128 KiB from the cache. Before, a task of its own copied 1 MiB, and each such read searched the whole prefetch window. | Event loop time without the socket, in µs per MiB, in three alternating runs: 293, 269 and 257 before; 161, 171 and 243 after. On the second pass, before most code is compiled: 753 to 940, against 330 to 463. |
| The rig's object store writes 64 KiB at a time instead of 8. | Its CPU time fell from 1.7 to 1.9 ms per MiB to 1.2 to 1.4. The broker's did not change. |
| Steps use up the budget of `resume`, so a commit's task sends no cold entries while the steps are fast enough. Steps run after the iteration's deferred tasks, so their socket is written last. | Not measured alone. |
| A reader that has overtaken its prefetch may evict unread objects after 4 s, not 20. | A second replay rose from 1.1 to 2.2 million records/s. The first reader had left a whole window unread when it reached the tail cache. |
| A cursor that is paused for 2 s releases its fetched entries. | A stuck reader held up to 1 MiB, and now nothing. |

Not built:

- **No copy at all.** The objects are on the heap, so the encoder that appends share would see a second kind of buffer and be recompiled.
  A reader that kept a slice would also pin 4 MiB outside the cache's bound.
- **Objects in direct memory.** The heap is resident from the start, and new direct memory costs page faults during the first replay.
- **A second event loop for cold readers.** It would remove their bytes from the owner's loop, but needs its own connections and cache.

### Whole runs

Each row is one run on 16 cores that the rig saturates, with emulated syncs of 300 µs, while the machine's other cores were busy.
Two readers replay the hot stream from its start, 14 s apart. A rate is the mean of a replay's first 3 s, in million records/s, and
includes up to 0.5 s of start-up. Ack p99 is for the 4 s before the second replay, and the 5 s from its start.

| Live rate | Version | First replay | Second replay | Ack p99, ms |
|---|---|---|---|---|
| 1, then 0.05 during the replays | Before | 1.2 | 0.7 | 4.3, 6.9 |
| | All but the eviction after 4 s, and two steps | 1.6 | 1.1 | 3.7, 6.5 |
| | All, and two steps | 1.6 | 2.2 | 4.3, 7.8 |
| | **All** | 1.6 | 2.3 | 3.6, 6.1 |
| 0.5 | Before | 0.9 | 0.7 | 7.1, 11.4 |
| | All but the eviction after 4 s, and two steps; the second replay was profiled | 1.4 | 0.9 | 8.4, 14.2 |
| | All, and two steps | 0.8 | 1.4 | 6.9, 10.2 |
| 1 | All but the eviction after 4 s, and two steps | 0.8 | 1.0 | 10.5, 17.4 |

**The latency target is still missed.** Ack p99 rose by 50 to 80% in every version, even at a low live rate. A replay at 2 million
records/s adds about 2.5 cores: 0.8 for downloads, 0.3 to 0.7 for the broker's compilers, and the rest in the rig's object store and reader.
These runs cannot separate the competition for cores from the work on the owner's loop. With the larger cache, the broker's old
collector used 0.05 to 0.16 cores during a replay, so a larger heap may help.

**Two steps** in an iteration of 0.2 to 1.2 ms should have lifted the limit of the steps. Commit `f4fb0bf` has it. The run without it was
as fast, with a lower ack latency, so it is removed. It was not compared at the full live rate, where iterations are longer.

**Runs beside builds failed as measurements.** On those cores, ack p50 was 5 to 100 ms before the replay began, and the replay ran at
0.1 to 1.1 million records/s with either version. My guess is the yield after each 64 KiB of a download, which gives a saturated core away.
Those runs did show the compilers of the broker, the reader's process and the object store using half a core together during a
first replay, and compilers are [known to raise p99](background-threads.md). So the workload has a second replay.

## Refusals in a convoy

`ReplayPriorityTest` failed after a change of the client had shifted its timing: one of 300 replays got nothing for 10 s. The last replays were served at a rate of one a second.
A full target refused reads at an age of exactly 1 s, so reads that were refused together reached the next target together, and again only the first was served.
The limit is now random, from 0.5 to 1 s.
