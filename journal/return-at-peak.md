# A broker's loss and return at the peak

**Problem.** At b8e272fe, the kill in `peak-broker-loss.yaml` rejected no order. But three runs rejected 0, 21,276 and 12,725 orders 5 to 14 s after the
broker's restart, and p99 was 82 to 122 ms. `peak-maintenance.yaml` rejected 987 and stalled for 346 ms. The suspects were the warm-up on shared
cores, cold code, catch-up reads, and clients that return all at once.

## Method

A script sampled each thread's CPU time and run-queue wait twice a second, and joined that with the report's time series and the servers' logs.
Real runs have TLS and emulated syncs. Of the runs on the shared development machine, only the first was usable: the second met 10 cores of steal time.

Simulated figures are from `PeakCluster` with seed 1, with the scheduler's constants divided by its scale of 25. *With bursts* means three times the rate
for 5 ms in each 250 ms, as in the workloads. The simulation charges no CPU time for an upload's own threads.

## The broker joined without its warm-up

The first trace showed it in two log lines: at 14.67 s a saturated owner handed a stream over, and at 14.88 s the restarted broker logged "joining before the warm-up".
A stream in a takeover made the status unavailable, and that counted as an outage. The relief of a saturated owner moves streams exactly while a broker is down.
The one earlier run without a rejection was the one without a relief move.

| Seconds after the restart | Ack p99, ms | Read p99, ms | Rejected |
|---|---|---|---|
| 0 to 5: the JVM starts | 65 to 232 | 58 to 230 | 0 |
| 6 to 10: it has joined | 123 to 1,401 | 3,162 to 5,341 | 64,513 |
| 21 to 40 | 12 to 41 | 11 to 53 | 0 |

That machine also ran builds, and had rejected orders before the kill. While cold, the broker was declared down four times. Its loop waited for a core a third of the time,
behind its own compilers: the threads got their cores and priorities only after the postponed warm-up, 9 s later.

A takeover by a running broker now counts only after 1 s, and the threads are scheduled from the join on. A node of another role, or a drained one, no longer counts either.
One drained and stopped node had made every later restart cold. The [fix that introduced this](bugs/warm-up-prolongs-outage.md) had named the cost, and judged it small.

**Wrong guesses.** Catch-up reads played no part, and the clients' return is harmful only to a cold broker.

## The new owner read its backlog from the targets

Offload resumed at the watermark, which follows the uploads by 1 to 2 s. The tail cache lasts about as long. So the hot stream's new owner began behind its cache, and read every entry
back through its loop. While appends wait, that work gets an eighth of its rate, so it never caught up. Simulated at 1.5 times the peak, before forwarding:

| | Read from the targets, MB/s | Ack p99 with one broker down, ms | After its return, ms |
|---|---|---|---|
| From the watermark | 55, and 190 after the return | 14.5 | 8.1 |
| **From the previous owner's last object** | 0 | 9.8 | 4.6 |

| Option | Verdict |
|---|---|
| One listing, whose objects are then confirmed like the owner's own | Chosen. It also saves the second upload. Only a warm follower of a busy stream lists, so a restore or a restart of everything is unchanged. |
| Followers keep the unoffloaded entries | Not built. A group's 2 s are 300 MB, more than the whole cache. |
| A second cursor for the tail, while the first reads the backlog | Not built. It also helps a drain, but delays the watermark, and so the targets' space. |

## Placement and routes

By count, the hot stream's group gets 58% of the venue's peak. Loaded streams left their group only for a saturated broker or at twice the load, because such moves had once
[stalled for 400 to 860 ms](placement.md#moves-that-cost-more-than-they-gained). Those had gone to a saturated broker, which stays forbidden. In the simulation, a move to another group stalls for 22 ms, and one within it for 21.

The clients of a failed broker used the remaining follower, since the owner's loop was the busier one. With [forwarding](../docs/replication.md#forwarding) it no longer is, and the follower
receives and sends each append once more. Simulated at 1.4 times the peak with bursts; loops are in percent:

| Each row adds a change | All brokers: busiest loop | Ack p99, ms | One down: the group's two loops | Ack p99, ms |
|---|---|---|---|---|
| Before | 75 | 7.1 to 8.5 | 85, 89 | 9.0 to 10.4 |
| Moves between groups | 70 | 6.3 to 7.0 | 94, 70 | 10.2 to 10.8 |
| An owner's weight of 2 instead of 3; not kept | 70 | 6.5 to 7.4 | 94, 70 | 10.0 to 10.6 |
| **Clients use the owner** | 70 | 6.5 to 7.4 | 70, 80 | 7.1 to 7.4 |

The first change alone made the loss slightly worse: the follower of the hot stream also owned more of the rest. The hottest stream already gets an owner of its own, from the
sum of squares. Placing it near its matcher was not built; `stream prefer-zone` does that by hand.

**Not built.** Evening out the two survivors at once, without waiting for saturation: their loops differ by only a tenth now. Moving streams to other groups for a short outage would gain
about 14% on the busiest loop by calculation, and be undone at the return.

## The drain

One run on a quiet host had three outages of the object store, each of 7 s, and limited the surplus of loaded brokers differently in each drain. It rejected no order.
Without any upload, during the first outage, p99 was 12 ms. The first drain also ran cold code, so the order favours the limits.

| Offload's limit, for a broker that orders r | Ack p99, ms | Longest stall, ms | Most read back in 3 s, MB/s | Brokers' other threads, cores |
|---|---|---|---|---|
| None | 61 | 136 | 387 | 3.2 |
| 1.5 r + 36 MB/s | 38 | 70 | 347 | 3.1 |
| 1.5 r + 4 MB/s | 19 | 73 | 431 | 2.8 |

The simulation shows a rise of only a fifth in a drain, so the loops' own work is not the main cause. The means over 3 s hardly differ, which points at the bursts of the
unlimited drain. **The limit is now 2 r + 4 MB/s**, close to the second row, and not itself measured. `BacklogReadTest` requires a drain within 5 s: it takes 3.2 s without a limit, 4.4 s at 2 r,
5.2 s at 1.75 r and 6.8 s at 1.5 r. The limit applies only to offload, because a zone's readers need the surplus to outrun their streams.

## A zone's heal

One quiet run of `peak-zone-loss.yaml`, at b8e272fe with the warm-up's fix, rejected no order outside the isolated zone. An earlier one had rejected 5,235 at 2.7 cores of steal time.
The cut stalled for 284 ms. Ack p99 was 14 ms without the zone, 148 ms in the heal's first second, and 23 ms from its third second on, with a stall of 109 ms.
Until their streams had rolled, the owners sent the healed zone's followers about 570 MB themselves.

Those copies loaded the owners, and a loaded owner paces its rolls: in a later run, one group's took 1.8 s. So a follower without a local member now subscribes to the member in the owner's zone, which has one copy less to forward.
Simulated at 1.5 times the peak with bursts, after a cut of 4 s:

| Seconds after the heal | Owners' copies, MB/s | Busiest loop of the other zones' brokers, % | Ack p99 of the other zones, ms |
|---|---|---|---|
| 0 to 0.25 | 619 before, 75 after | 82, 82 | 99, 89 |
| 0.25 to 0.5 | 826, 106 | 98, 82 | 28, 18 |

The rest of the first quarter second is the healed zone's queued writes. The change was not timed on real processes.

## Eight faults of a forwarding target

A run on a contended machine had rejected 140,000 orders outside its zone cut. The same workload, on an otherwise idle machine at 1.9 cores of steal time, with TLS and emulated syncs, **rejected none there** (one run of 1573fadb):

| Fault, of the hot owner's local target unless stated | Longest stall, ms | Worst ack p99 of half a second, ms |
|---|---|---|
| None | 90 | 24 to 66 |
| Cut from the other targets | 54 | 32 |
| Pause | 143 | 106 |
| Syncs of 300 ms | 51 | 33 |
| 5% loss between all targets | 89 | 45 |
| Power loss | 37 | 25 |
| The owner pauses while the targets' links take 300 ms | 342 | 311 |

The other group's target substituted in three of these, so its load is not the cause. On a machine that also ran builds, the workload rejected orders in most seconds, and from before its first fault. So the earlier rejections
were probably contention, which is not proven.

## A planned handover

A simulated handover takes 9 ms from the new epoch to the first append, and no step waits for a timer: the fence 1.1 ms, the tail read 0.7, the new segment's sync 1.4,
the controllers' commit 2.5, and then the followers and clients. A few milliseconds would need the new segment in the chain before the old owner stops, which changes the protocol. It was not built.
On real processes at the peak, a graceful stop of the hot owner stalled for 56 ms in one quiet run.

## A target's loss

With two groups, the zone's other target stores both groups, and forwards for both owners. Simulated at 1.4 times the peak with bursts, its loop is 94 to 99% busy,
and ack p99 rises from 6.9 to 11.3 ms. No write is refused.

## A power loss of all servers

Nine servers, six streams, 50,000 orders/s, real disks and an outage of 3.3 s, in one run at 0.6 cores of steal time beside other work. Times are from the processes' start.

| Step | s |
|---|---|
| The controllers have loaded their credentials; the targets | 1.6; 2.8 |
| A leader | 3.0 |
| All nodes are registered, the targets after 0.6 s for their WAL | 4.3 |
| The last takeover has ended, one for each stream | 5.0 |
| Orders commit at the full rate | 5.2 |
| The last producer's first acknowledgement | 5.9 |

So the goal of 5 s is missed narrowly, and over half of the time is the start of nine JVMs. Two streams moved again 7 and 8 s after the start, from brokers that were saturated because they were cold.
A target's postponed warm-up then made it miss its heartbeats once, which caused one roll of each stream.

**An AOT cache would shorten the start, and was not built.** With a cache from an earlier start of the same role, without TLS, the CPU time until the log line `started` fell by about a quarter. These are three alternating runs on a contended machine:

| CPU time, s | Without | With |
|---|---|---|
| Controller | 2.3 to 2.6 | 1.8 to 2.0 |
| Target | 4.9 to 5.1 | 3.2 to 4.0 |
| Broker | 7.0 to 7.5 | 5.1 to 6.2 |

A quarter of the 2.8 s above would leave the last producer at about 5.2 s. The cache is valid only for one JDK and one set of jars, so each machine would have to create it after an installation or an upgrade.

## The heal's second and third seconds

A trace of one quiet run had an ack p99 of 70 to 110 ms from 1 to 2.5 s after the heal, and under 30 ms before. The majority's brokers then had iterations of 40 to 80 ms, many of them in their first downloads:
the loop clears each new chunk of the download pool. They read objects for the healed zone's clients, whose readers and ended epochs all need some at once. There were three causes.

| Cause | Change |
|---|---|
| The local broker's queue of downloads took longer than the client's 600 ms. | The timeout is 1.8 s just after a reconnection, unless writes wait. |
| A subscription that had waited through the cut never said that it was fetching, since it was not cold at its start. | The broker decides that each time. |
| The zone's broker of the other group was ready first, and the client then attached to every better one, in all zones. | It skips those that have just reconnected, and stops at one that is reading. |

In `PeakRecoveryTest`, the other zones' brokers now read no object for the healed zone. **No gain is shown on real processes.** One run afterwards had a p99 of 30 to 120 ms from 1 to 4.5 s after the heal,
but also of 12 to 130 ms before the cut, with 17 cores of run-queue wait. The healed zone still reads about 400 MB/s from the other zones' targets, and both of its brokers follow all streams for a second or more.

**A wrong turn.** The first version waited 1.8 s for every reader. One whose broker is cut off from the object store then missed its 2 s in `ReaderProgressTest`.
