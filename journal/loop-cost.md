# The cost of a record in the event loops

## Problem

The venue's peak of 1.5M records/s has an acknowledgement p99 of 31 ms, and twice that rate is rejected. The brokers' loops saturate first. They batch, so
they use 5.8 cores at a fifth of the peak and at twice the peak, and a real cluster shows no gain of less than about a fifth.

## The benchmark

`scripts/loop-benchmark` runs 6 brokers, 6 targets and 15 clients with production's event loop, TLS and sockets, on a manual clock. Each loop runs one iteration for each
millisecond of that clock, so the work is the same on any machine.

| Option | Verdict |
|---|---|
| Pace the loops of a real cluster | It needs 24 cores, and a switch in the product. |
| The simulation's loop and network | It has no TLS, kernel or Netty, which are half of the cost. It counts copies and messages instead: `PeakTrafficTest`. |
| One real broker between stubs | The stubs must imitate the mix of messages, and then follow each change of the protocol. |
| **All real nodes, one iteration at a time** | Chosen. The product only gains a clock parameter. |

It resembles the real cluster: 6.4 cores of broker loops at a period of 1 ms, where the real ones use 5.9 at a median of 1.25 ms. Java code is half of both.
Its caches are colder, because 29 other loops run between two iterations.

All figures here are from a shared machine with a load average of 20 to 95 on 32 threads. CPU time there varies by 10% between runs, with the neighbour on the same core.
For smaller differences, I ran the variants at the same time, with their loops pinned to one core. Those are marked *paired*.
A paired figure is still uncertain by about 3%. The machine has no hardware counters.

## The cost of an iteration and of a record

6385c03d, in cores for all loops of a role, at a period of 1 ms. One run.

| Load | Brokers | Targets | Clients | Broker's allocation, bytes per record |
|---|---|---|---|---|
| 0.05 of the peak | 3.9 | 1.1 | 1.8 | 1,615 |
| The peak | 6.4 | 1.8 | 4.1 | 152 |
| Twice the peak | 8.6 | 2.9 | 5.6 | 93 |

So most of the peak's cost does not follow the bytes. It comes from each socket, stream and producer that an iteration touches. That decides the period at which a loop settles, and so the latency.

| Percent of a broker's loop, with huge pages | 0.05 of the peak | Twice the peak |
|---|---|---|
| Kernel: send, with the receiver's TCP input | 19 | 15 |
| Kernel: receive, poll and other | 14 | 10 |
| BoringSSL | 11 | 17 |
| Netty's TLS handler and loop | 13 | 8 |
| Framing, dispatch and codec | 13 | 8 |
| Copies and CRC32C in Java | 2 | 8 |
| Reading the headers of entries and batches | 9 | 6 |
| The broker's own classes | 21 | 27 |

The Java profile is flat, and its top lines are trivial getters and map lookups. I read that as cache misses: an iteration moves more payload than the core's cache holds.
The profiler also attributes a large inlined method to one of its callees. I took `SessionTable.handleMessage`, at 16% of a client, for a defect, until a run without inlining spread it over the acknowledgement's lookups.

## Changes

Nanoseconds for each record at the peak, paired. Each row has its own baseline, so only its ratio counts.

| Change | Brokers | Targets | Clients |
|---|---|---|---|
| ZGC's heap in huge pages | 4,911, 4,980 to 4,802 (−3%) | −6% | −5% |
| The same, with compact headers and code in huge pages | to 4,706 (−5%), and 13% less allocation | −4% | −7% |
| Fewer cache misses in a broker (see below) | 4,791, 5,678, 5,569 to 4,306, 5,028, 5,487 (−8%; the pairs gave 1 to 11%) | −2% | |
| Fewer cache misses in a client: one map for stream and epoch, and no deque for a queue's only chunk | | | 3,042, 3,788, 3,683 to 2,847, 3,483, 3,479 (−7%) |
| A batch's header is read once | −2%; at a period of 8 ms, −1% and −5%. That is within the uncertainty. | | None |

The clients' column for huge pages shows what an application could gain. Only brokers and targets request them.

The broker's row has six edits, which were too small to measure separately: the same map for its sessions, the log's end offset and a segment's first index in fields,
no comparison of the owner's id for each acknowledgement, arrival times that reuse their first cache line, and no comparison of certificates in each connection's tick.
Unpaired runs showed no gain from them, even as a ratio to the targets' cost.

**Huge pages without setup.** ZGC's heap is a `memfd`, and Linux's default `shmem_enabled=never` makes the JVM's flag ineffective for it. The research's prototype needed a
tmpfs with `huge=always`. `MADV_COLLAPSE` converts the resident heap without privileges, so `HugePages` calls it at the start. Heap that is added later stays in small pages.

| Not adopted | Measured | Why |
|---|---|---|
| Generational Shenandoah, with huge pages and compact headers | Brokers −10%, one unpaired run | Not clearly more than ZGC gains, and [failover-time.md](failover-time.md) found a higher median with it. |
| The parallel collector, with the same | −13%, one unpaired run | Its pauses stop the loop. |
| `io.netty.buffer.checkBounds=false`, which the prototype had | Not measured alone | The codec detects a truncated message by that check. |
| `io.netty.buffer.checkAccessible=false` | No visible gain, one unpaired run | It would hide a use after release. |
| Removing the owner's copies of a payload | Not built. All copies in Java are 7% at twice the peak. | Three of the five fill a socket's buffer. Without them, each entry and its header would be TLS records of their own, at 0.7 µs each. |

The research also found no gain from io_uring, another TLS provider, bypassing `SslHandler`, a rarer client tick or fewer `Commit` messages.

**No single task causes the slow iterations.** Those above 2.6 ms took twice the time in every part of the profile. Timers, offload steps and metadata updates explained about a quarter of the difference.

**End to end, no gain is shown.** Single runs of `venue-peak` for 30 s on a quiet host had a p99 of 14.2 ms with these changes, and 13.4 ms on 6385c03d.
My one profile of a real cluster at the peak was starved of cores and rejected orders, so I used none of its times.

## What made 6385c03d slower than 68925da

Paired, two runs each, without the uploads' threads: brokers 4,795 and 4,612 against 5,121 and 5,063 ns (+8%), clients +6%, and targets +3%. No one fix causes it.

| New in a broker's profile | Percent | Now |
|---|---|---|
| The comparison of the owner's id, for the confirmed bytes of each acknowledgement | 0.8 | Removed |
| The sum of the entries' lengths, for the confirmed bytes of each `Synced` | 0.5 | |
| Pings on the links between brokers | 0.5 | |
| The callbacks of offload's further requests, and more metadata updates | 1.2 | |

The rest is below the profile's resolution. These costs cannot explain readers that were 4.7 s late, but they move a loop nearer to saturation. There, 6385c03d has new reactions that add load:
a reader leaves a delayed broker, changes its connection when it falls behind, and has its fetches dropped when the budget is full. I found these by reading, and did not measure them.

## The roofline

Microseconds for each record. The floor takes each role's bytes at the peak, with 7.5 GB/s for the cipher, 0.3 ns for each byte at one end of TCP, and one copy. It is for an idle core, and a
core of the loaded machine is about 1.6 times slower. The 8 ms column is close to the marginal cost.

| Loops | Bytes in and out | Floor | Measured at 8 ms | Measured at 1 ms | What stands in the way |
|---|---|---|---|---|---|
| 6 brokers | 1,955 | 0.9 | 1.8 | About 4.0 | In large batches, the kernel and TLS are 54%, so only fewer bytes help. At 1 ms, the fixed costs are over half. |
| The busiest broker | | 0.2 | 0.37 | About 0.8 | At twice the peak, it needs 1.1 of these cores even at 8 ms. |
| 6 targets | 1,110 | 0.5 | 0.8 | About 1.3 | Near the floor. Waking the WAL writer is 5%. |
| 15 clients | 653 | 0.3 | 1.0 | About 2.5 | Cache misses in each producer's three queues, gate and sender. A reader verifies two checksums and copies each entry. |

The uploads have [their own entry](upload-cost.md). Twice the peak needs a marginal utilization under 0.45 in each loop. The busiest broker has about 0.7 on an idle core, so tuning cannot reach it.

## The next steps

| Step | Bound from the profile | Reason |
|---|---|---|
| **Fan-out through the local target** | 15% of a broker; the prototype measured 18% | Encoding, encrypting and sending are 40% of the loop in large batches, and two of the three copies to targets are 37% of its output. It lowers the marginal cost. |
| One frame for each link | At most 8% at twice the peak, and 13% at a low rate | It removes framing, dispatch and codec, but no socket call, and not the visit of each stream's state. |
| Relaying only headers to a zone without readers | The prototype measured 7% | |

Fan-out comes first. Neither it nor the single frame was started.
