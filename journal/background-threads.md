# Background threads and the tail

**Problem.** The hot stream's ack p99 was 5.5 to 6 ms, against a median of 2.2 ms. A [scheduler trace](trade-offs.md#what-sets-p99)
showed woken threads that waited for the next 4 ms tick behind the C2 compiler, uploads and the rig's object store, with cores idle.

A script changed the scheduling of a running rig by thread name. *Background* is the compilers, the collectors, the uploads' carrier
threads and the object store; *critical* is every other thread. Each figure is one run of `hot-stream.yaml` for 10 or 15 s, on 32
cores with Linux 6.18. The variants alternated. A run with over 20 s of steal time is in parentheses.

| Variant | Ack p99, ms | Worst p99.99, ms |
|---|---|---|
| Unchanged | 7.04, 5.90, 5.61, 6.14, (6.24), 5.51 | 16 |
| Background with a 20 ms slice, so that others may preempt it | 5.86, 5.51 | 12 |
| Critical with a 100 µs slice | 4.87, 6.24 | 13 |
| Background in `SCHED_IDLE` | 5.21, 4.66, 4.91 | 12 |
| Background on 8 cores, critical anywhere | 6.42, 5.33, 5.55, 5.67 | 12 |
| Background on 8 cores, critical on the other 24 | 3.79, 10.65, 5.09, 34.1, 3.74, 6.38 | 55 |
| The same, and the short slice | 4.59, 22.7, 4.32, 36.8 | 49 |
| **Transfers yield the core every 64 KiB** | (9.58), (5.96), (6.81) | 16 |
| The same, with compilers and collectors in `SCHED_IDLE` | (6.07), 4.08, 4.21 | 14 |

**Separate cores show the limit, and fail.** Most quarter seconds had a p99 of 3 to 4 ms, and the floor's p99 was 2.3 to 2.9 ms. But
half of those runs had stalls of 16 to 56 ms, which no other variant had. My guess is that the load balancer leaves two busy threads
on one core when the first idle core is outside their mask; I did not trace it. Half of Aeron Cluster's p99 is 2.7 ms, so even this
variant misses the target between its stalls.

**`SCHED_IDLE` was not kept.** On a saturated machine such a thread can wait for about a second. A safepoint waits for a compiler
that is inside the VM, and an allocation for the collector, so the event loop would stall exactly under overload. That is
reasoning, not a measurement.

**The yield was kept,** in the broker's transfers and in the rig's object store. I thought that it could not starve anything, but [it did](upload-cost.md#writes-without-the-sdks-pipeline), and it was removed later. The compiler's share of the
tail ends once a process is warm.

Against Aeron Cluster at `5d29aa0`, alternating, for 15 s each: orderbus had a p99 of (8.91), 5.51 and 4.70 ms, with 99, 15 and 10 s of steal
time, and Aeron 11.22, 4.93 and 4.97 ms. The two quieter runs are at or below every unchanged run above, but they did not alternate with
those. So the gain of the yield by itself is likely, and not shown.

## Placement

At venue peak, with paced clients, and the method of [loop-pacing.md](loop-pacing.md#method). Each cell is ack p99 in ms, and each column one run, with its range of steal time.
This kernel's command line packs threads onto few virtual cores, which fits the trace above. A zone has 9 cores.

| Variant | 0.1–0.2 | 0.2–0.4, no bursts | 0.4–1.9 | 1.8–2.1 | 2.8–4.5 |
|---|---|---|---|---|---|
| All threads share the zone's cores | 12.6 | 11.6 | 22.1 | 21.7 | 22.7 |
| Background in `SCHED_IDLE` | | 10.9 | 15.6 | 17.2 | 17.8 |
| Background at nice 19 | 10.7 | | 14.7 | | |
| Slices of 100 µs for the loops | | | 14.7 | | |
| `SCHED_IDLE`; clients on 4 cores, servers on 5 | | | | 15.0 | |
| The same, and each broker's loop alone on a core | | | | 13.2 | |
| `SCHED_IDLE`; each server's loop on its own core | | 7.9 | | 12.4 | 14.9 |
| Cores by process only: brokers 3, targets 2, clients 4 | 13.9 | | | | |
| Each server's loop on its own core, clients on 4, all background on one | **7.0** | | | | 12.4 |

Cores by process gain nothing while a transfer can take its own broker's core. The last row is the best, and is not sustainable: in a run
that kept all background threads on one core throughout, offload fell behind and the targets spilled.

**Kept.** A server gives its compilers and transfers nice 10, and keeps them and its collector off the first core of its affinity mask. That needs no
agreement between processes, and costs a machine that they share nothing. The rig gives each broker one core that no other process may use, so a
busy loop ends up alone there. Pinning the loop itself by default would put all servers of a shared machine on one core.

Then, in the product, with whole runs of 12 or 15 s. Each row is one run, so these are hints.

| Variant | Ack p50, p99, p99.99, ms | Steal |
|---|---|---|
| Nice 10, the collector too (`f3aecb9`) | 4.9, 13.4, 36 | 0.6 |
| The same, and no polling | 4.7, 10.0, 25 | 0.0 |
| Nice 5, slices of 200 µs, the collector on any core, no polling on 3 cores (`28b07f7`) | 5.1, 16.0, 42 | 0.7 |
| The same, with the compiler's default traps | 4.4, 12.8, 36 | 0.1 |
| Nice 10, the collector off the first core (`72403cb`) | 6.3, 15.0, 31 | 2.8 |
| The same, without short slices | 7.5, 27.2, 67 | 2.6 |
| With short slices, and one collector thread in the rig's clients (kept) | 4.4, 9.8, 38 | 0.0 |
| The same, without short slices | 4.5, 10.0, 33 | 0.0 |

- **The feared inversion is real.** In the second row, two brokers had collector pauses of 34 and 45 ms. With the collector at its normal priority, the
  longest in two runs were 8 and 16 ms. That may also explain the stalls of the separate cores above.
- Two polling targets took the cores that their WAL writers and the uploads needed, and the test for contention did not stop them. The existing
  rule against polling on fewer than 4 cores now follows a change of the affinity.
- Short slices showed a gain only under steal time. The client library runs on Java 17, which cannot set them.
- In quiet runs, up to half of the seconds had one quarter with a p99 of 15 to 35 ms; [hop-trace.md](hop-trace.md) explains those, and adds pinning.

## The drain after an outage of the object store

**Problem.** In `peak-maintenance`, the drain has an ack p99 of 79 ms and a stall of 274. The earlier figures of 40 and 70 were from a second drain in one run, with compiled code and a lower rate, so they show no regression.

A quiet run logged each safepoint and each thread's wait. A zone's four servers and its controller share two cores for their background threads, which the drain fills: spill 0.45 cores, reads 0.3, uploads 0.5, the compilers 0.3 and the controller 0.2.
Those threads waited for about 12 cores. The brokers' longest iterations were 50 to 140 ms. About half of them coincided with a safepoint that took up to 72 ms to reach, which fits a Java thread that waits for a core. The others are not explained.

| Tried | Result |
|---|---|
| Spill stays off the target's first core (the patch in "Record two rejected changes for overload and the drain") | That was the run above, with a p99 of up to 220 ms. An earlier, noisy run without it had writes of at most 69 ms. It adds to the cores that are short, so it is not kept. |
| A broker's transfers keep nice 0 | Four drains in one run at 1.3 cores of steal time. The worst second had a p99 of 397 and 236 ms with it, and 161 without. |
| That, and a limit of 1.4 times the append rate instead of 2 | 237 ms, in the same run |

**The drain is not improved.** It needs less CPU time for each drained byte. A second cursor for the tail would halve the reads, since a drain now reads the new entries back too. That is not built.
