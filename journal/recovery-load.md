# Recovery must not take what appends need

## Problem

At 6385c03d, at the venue's peak with TLS, the recovery from a fault could be worse than the fault. These are single runs on real processes.

| Recovery | Effect |
|---|---|
| A zone's heal, at 1 to 11 cores of steal time | 599,657 orders rejected. Both returning brokers' loops blocked for about 1 s, without using or waiting for a core. |
| The drain after an object store outage of 10 s | The hot stream had not drained after 18 s. With a graceful stop in the same run, 538,480 orders were rejected. |
| A server's return | It warmed up for 27 to 30 s, and the uploads of a broker on the same cores stopped for 6 s. |

Part of that was the collapse of a saturated broker, which has its own entry. This one is about the recovery's own work. The warm-up is in [warm-up.md](warm-up.md).

## Tracing

**Real runs of the peak gave no usable trace.** On the shared development machine, each server's loop waited 0.4 to 0.7 s of every second for a core, and
the cluster was overloaded before the fault. One such run showed two things all the same:

- A returning broker's heap held 300 to 430 of its 512 MiB after a collection, and it collected about once a second. The object cache was on the heap.
- Reaching a safepoint took up to 110 ms. The transfers' threads run Java code at nice 10, so the stopped loop waits until they get a core.

So the decisions below rest on the [simulation with a CPU cost](simulated-cpu.md), with the scheduler's constants divided by its scale of 25.

**A wrong guess.** I expected the scheduler to let a heal overload the loops. It does not: a cut of 12 s healed with a p99 of 5 ms at 1.3 times the peak, and 12 ms at 1.65 times,
from the second second on. Readers were at the tail after 7 s, and after about 10 s. With unscaled constants, the same runs look four times worse, and would have led to needless tuning.

## The drain

The minimum rate, 1.5 times the append rate, was granted for up to 25 ms of each iteration. So on a loop that the appends nearly filled, the drain made iterations longer, which
earned it more. An outage of 10 s, one seed; a factor of 1.95 leaves the hot owner about as little time as the loss of a broker does:

| Credited part of an iteration | Ack p99 at 1.3, 1.65 and 1.95 times the peak, ms | Refused at 1.95 | The hot stream's backlog at 1.65 |
|---|---|---|---|
| 25 ms | 6.5, 21, 250 | 3% | Shrinks |
| 2 ms, with offload from the cache unpaced | 6.0, 11, 15 | None | Grows while the load lasts |

The first choice was 4 ms, between the two ("Bound the background work of a long iteration"). In `SaturatedOwnerTest`, the longest acknowledgement during a drain fell from 277 to 35 ms.

**That did not survive the brokers' read limit.** With at most 256 KiB of appends from each connection, a saturated loop has short iterations, and the drain kept a fixed share of each: 302 ms, and refusals after a failover
in `PeakFailureTest`. The length of an iteration was only an inference. The loop knows when it leaves appends unread, so it now says that, and the rate then falls to an eighth of the minimum: **18 ms**.
A smaller read limit for the link of the background reads gained nothing (28 ms against 30 in `PeakFailureTest`).

The credit is now **2 ms**: with 4, acknowledgements still took 23 ms two seconds after a failover. The cost is that a backlog on a saturated owner waits on the targets until the load falls or the stream moves.
It needs no rule for full targets: they refuse appends, and that frees the loop.

**The bound alone made things worse** on a loop with iterations of 15 ms, as on a stolen core. Offload fell behind the tail cache, and read 50 MB back from the targets in 3 s. A step
within the cache only copies, so it is now charged an eighth of its bytes, and reads nothing back. An unpaced class would need 2 MiB in each iteration for that case, which every normal iteration would feel.

## The tail cache

With eviction by age, the busy streams' offload stays within the cache. But a slow stream needs up to 5 s to fill an object, longer than the cache lasts. With 48 streams on each broker (`UnoffloadedTailTest`), offload read
7 MB back in 6 s, an eighth of all bytes. An owner now keeps its unoffloaded entries, up to a 32nd of the cache. That still left 2 MB: an eviction frees whole chunks, and passed the watermark. It now stops there, and nothing is read back.

## Safepoints beside a starting server

In a quiet run, a broker's return rejected 72,000 orders in the 2 s in which its JVM started on its neighbours' shared cores. A start runs at nice 0, and an unprivileged process cannot raise its priority again afterwards.
So the running server must tolerate it. Its transfers ran Java code at nice 10, and a safepoint waits for them. Two busy Java threads shared two cores with three busy processes, for 60 safepoints in each row:

| Nice value, and slice | Safepoint p50, p90, max, ms |
|---|---|
| 10 | 46, 63, 96 |
| 10, 200 µs | 46, 58, 68 |
| **5** | 6.5, 12, 22 |
| 5, 200 µs | 10, 22, 27 |
| 0 | 5.5, 6.7, 9.9 |

Transfers and background reads now have nice 5. That also ranks them above the compilers and a neighbour's warm-up, which have 10.

## Read priorities

`SubscriptionReadQueue` limited each broker's readers to 8 reads on a target. Offload's share still fell with the number of brokers, and a matcher waited behind every replay.
A read now names its priority, and the target shares its threads by weight. That deletes the broker's queue and its timer.

| Case | Before | After |
|---|---|---|
| A backlog beside 600 readers, with reads of 200 ms (`ManyReadersTest`) | Not offloaded in 20 s | Offloaded |
| A reader 5 s behind, beside 300 replays (`ReplayPriorityTest`; before: one priority for all readers) | Falls further behind | At the tail in 0.5 s |

Strict priorities were not built: replays would starve repair, and a drain would starve the matchers.

**What failed.** A reader was first a replay if its last entry was 30 s old. A slow replay changes its broker every second, and a new cursor has no last entry, so all of them counted as recent.
The class now follows from the offset alone: a replay is behind by over 32 times the cached records, about a minute at the peak. With 16, one reader in `BacklogReadTest` overtook the others and
reached the end, where that test needs it to pause.

## Downloads

Objects were downloaded into a pool on the heap, and download threads allocated from it. That suggests two causes for the blocked loops: heap growth with frequent collections, and the pool's lock,
which the loop needs to release an object. **Neither is confirmed**, and the safepoints above are a third. Both are removed. The pool is off the heap, a broker makes it resident at its start, and only the loop allocates and releases.

The loop's own pool was not used: its reserve pins a buffer every 2 MiB, so no object of 4 MiB fits. The cost is 288 MiB more resident memory.

At first only a successful warm-up made the reserve. Without it, stack samples showed the loop clearing new chunks of the pool, which the download threads had done before.

## Rolls

See [latency spikes delayed the return to three zones](bugs/latency-spikes-delay-rolls.md).

## Result on real processes

Single runs on a machine that ran nothing else, with TLS and emulated syncs. Both builds include other changes of the same period, so no row shows one change's own gain.
The first has the read priorities, the downloads and the credit of 4 ms. The second adds the pause for unread appends, the credit of 2 ms, the cache's unoffloaded entries and nice 5, and also the relief of saturated owners and cheaper uploads.

| Workload | Build | Steal, cores | Rejected | Longest stall, ms | Ack p99, ms |
|---|---|---|---|---|---|
| `peak-zone-loss` | First | 0.02 | None after the heal | 294; 111 from 2 s after the heal | 13 without the zone; 62 after the heal |
| `peak-maintenance` | First | 0.01 | 307,368, all after the owner's stop | 1,285 | 85 in the drain |
| | Second | 0.05 | **None** | 171 | 70 in the drain; 82 after the owner's stop |
| `peak-open` | Second | 0.21 | None | 50 | 29 in the first second |
| `peak-broker-loss` | Second | 0.93 | 71,395, none after the broker's registration | 595 | 171 after the restart |

**Missed.** The workloads ask for a p99 of 10 ms during a heal and a drain, and for stalls of 100 ms in maintenance. The same machine has a p99 of 14 ms without any fault.
In `peak-broker-loss`, the saturated successor's offload fell behind, and 26,000 of the rejections came in the 5 s after the restart. Whether the start caused those is not known.

In the simulation, the first half second of a heal is slow for another reason: the healed zone's producers send their queued writes, at 2.4 times the normal rate of appends, and the other zones wait up to 200 ms.
