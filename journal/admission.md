# Admission: refuse only what cannot commit

## Problem

At b8e272fe, the peak lost 1,000 to 21,000 orders to `BACKPRESSURE` after a restart or a heal, and twice the peak lost 90,588 at a p99 of only 178 ms. The write timeout is 1.5 s, so all of them could have committed.
Two rules refused that early:

- A follower dropped a batch when 4 MiB waited for the owner, which is about 100 ms of its appends. The drop started an overload limit in the client.
- A backlog of 375 ms that grew for two intervals counted as an overload.

The client's estimator had 25 mutable fields and five limits, with constants [fitted to the tests](overload.md).

## The plan, and where it changed

The design review proposed that the owner schedules by deficit round robin, detects a standing queue as CoDel does, and states a rate that the client only obeys. The queues are built. The decision stayed in the client, for these reasons, which are calculated and not measured:

| Obstacle | Reason |
|---|---|
| A broker sees the delay too late. | At *k* times the capacity, the delay of the batch that leaves a queue at time *t* is (1 − 1/*k*) *t*, while a write that is accepted then waits (*k* − 1) *t*. At ten times, the broker has seen 135 ms when new writes already need 1.35 s. Only the backlog shows that, and most of it is in the client. |
| A report of the backlog waits in the same socket. | When a loop is the limit, that is where the queue stands. |
| A standing queue is no reason to refuse. | With a broker down, the delay stays at 100 to 300 ms for seconds, and every write commits. CoDel would refuse there, and during the catch-up after a stall. A latency of 240 ms without any queue looks the same. |
| A rate does not bound the backlog. | After a loss of capacity, a token bucket keeps admitting until the next notice. A limit of the rate times a duration stops by itself. |

The broker knows one thing that the client cannot: the fair share. So it states that rate, in the existing `FairShare`, and the wire format is unchanged.

## Design

- **One measure.** The queueing delay is the growth of the oldest write's age while acknowledgements arrive. The longest stall is subtracted, and that deduction shrinks with the age. So a catch-up has no queueing delay, however long it takes.
- **One trigger,** near the deadline: a backlog of 0.9 s, or 0.6 s in a surge. A delay of 750 ms also triggers, so that all producers behind one queue get a limit. Otherwise the first ones would drain the queue for the others.
- **One law.** The limit is 0.15 s of the own rate plus 0.15 s of the share, as in FAST TCP. Behind one queue with the delay *d*, the rate *r* satisfies *r* (*d* − 0.15 s) = 0.15 s × share, so it is the same for all.
- **Queues** (`ProducerQueues`) stand before the two places that dropped batches: the owner's log, and a follower's link. The uncongested path costs one test of a map and one comparison.

## Steps

Cases are those of `OverloadTest` (29, seed 1). *Step* is `PeakCluster` from 2.2 to 4 times the peak, and *ramp* and *jump* start at the peak, with four seeds each.

| Version | Result |
|---|---|
| Every wait over 100 ms is a stall, and stalls add up | 9 cases failed, with up to 25,631 failed writes. A group commit of 256 KiB at 2 MB/s takes 128 ms, so an overload looked like one long stall. |
| Only the longest stall counts; the rate omits only waits over 200 ms | 4 cases failed. |
| Queues; a drop triggers; late outcomes count toward the rate | 2 failed. Before, a producer with 64 KiB batches had an acknowledgement every 300 ms, and its rate was ten times too high. |
| No limit at all in a stall | 1,558 unknown writes: a sixfold surge queued 6 MB before its first acknowledgement. The stall has a limit of two write timeouts now. A minimum of 2 MiB for it failed `BoundedMemoryTest`, so it is 256 KiB as before. |
| Every drop triggers | 4 to 809 refusals in a slowdown of 0.6 s at 1.2 to 1.6 times the peak, with a broker down. |
| No drop triggers below a backlog of 0.9 s | 0, 0, 0 and 157 refusals there. But 5 of 12 overload runs had unknown writes: the producer's rate fell by half again after the trigger. |
| A surge triggers at 0.6 s; the queues omit retransmitted duplicates | 2 of 12, both in the step. After a drop, the smaller send window cut the rate to a third. |
| A drop triggers in a surge (chosen) | 0 of 4 in the step, with a longest latency of 1,388 ms. |

With all later changes, the step failed no write in 12 seeds, against 3 of 12 at b8e272fe. Its goodput was 3.3 to 3.4 times the peak, and 2 s afterwards no write took over 9 ms and no reader was over 18 records behind.
`OverloadTest` passed with the seeds 1 to 6, and the slowdown at 1.4 times the peak refused nothing, against 341 appends just before this change.

One seed of the step reached 1,446 ms, so its margin is thin, and a sudden tenfold loss of capacity still fails writes, as it [must](bugs/overload-fails-accepted-writes.md).

## Readers in an overload

After `peak-overload`, tail readers were 12 s behind, and they [still are](#real-processes). `PeakCluster` showed it too: at four times the peak, the readers of the saturated brokers were up to 11,669 records behind, which is 7 s of the hot stream's peak.
I had suspected the matchers' share, but read latency does not depend on their outputs. In the simulation, the cause is that an iteration sends a connection at most the watermark of 4 MiB, while a saturated one commits more.
Once a reader has left the tail cache, only background work serves it.

| Change | Largest lag at the end of the overload, records |
|---|---|
| None | 8,000 to 14,000 |
| Deliver until the send queue holds 32 MiB | 80. Not kept: every stuck client could hold that much. |
| The same only for the commits of an iteration in which the connection was writable (chosen) | About 165, or 35 ms |

A cursor also visited at most 1 MiB and 8,192 records for one commit, which the simulation's scale hides. That limit no longer applies to a commit's own records.
A third cause is left: a reader's credit covers 100 ms, so it falls behind when a round trip through starved loops takes longer. A real run on a starved machine showed both a lack of credit and full connections.

My first assertion allowed 160 records, meant as 100 ms, and failed at 165. That was 100 ms at the peak's rate, not at the overload's. The test now measures the 100 ms as a time.

## Slow start

After a change of session, a producer's window began at 32 KiB, so a matcher of 40 MB/s needed six round trips for the backlog of a handover. It now begins at 20 ms of the commit rate. The gain is not measured on real processes.

## Count

| | Before | After |
|---|---|---|
| Rules that start an overload limit | 5: growth in two intervals, severe growth, small backlogs, a missed deadline, a drop | 3: the backlog, the delay, a drop in a surge |
| Mutable fields of `AdmissionControl` | 25 | 14 |
| Estimators of the share | 2, in the broker and in the client | 1 |
| Rules that drop a batch | 2 | 1 |
| Timers | The throttle | The same |
| Lines of `AdmissionControl` | 378 | 182 |
| Lines of the queues | 0 | 169 |

The main commit adds 389 lines to the product and removes 383, so **the lines did not fall.** The throttle and the send window's decrease remain for a full queue, and `FairShareMeter` for the share.

## Real processes

One run of `peak-overload` at daa43412, with all changes, TLS, emulated syncs and 2.2 cores of steal time:

| Figure | Before (one earlier run, at 0.07 cores) | Now |
|---|---|---|
| Unknown orders | 11,188 | **0** |
| Refused orders | 6.8 million | 5.7 million, all within the overload |
| Committed in the overload | | 1.98 million orders a second, or 2.6 times the peak. The capacity was not measured. |
| Ack p99 from 2 s afterwards | 60 ms | 72 ms |
| Read p99 from 2 s afterwards | 12.4 s | **10.9 s** |

**The readers' lag is not fixed.** It arises in the overload's first two seconds, and then falls by only 0.7 s in each second. The clients' cores were saturated, with a send delay of 1.1 s at p99,
so the readers themselves may be too slow, or lack credit. That is not traced. The simulation's clients cost no CPU time, so it cannot show this.

A run with an early prototype met 6.6 cores of steal time, and its generators were up to 1 s late. It left 49,777 orders unknown, and no owner changed. That prototype had no rule for a surge.
A run at 0.4 of that load on a starved development machine collapsed, with nine changes of owner. So "accepted writes commit on a contended host" is not shown beyond that first run.

## What is left

- A producer that joins a running overload is limited only once its own delay reaches 750 ms, so it can take more than its share.
- A producer with fewer than five acknowledgements a second sees every wait as a stall, and its rate is overestimated.
- Clients of 0.3.0 took the early drop as their sign of an overload. They now get it later, and that is not measured.
- Quotas need a token bucket, because a limit on the backlog does not cap the rate of a fast stream.

## A capacity that varies

**Problem.** On the benchmark machine, `peak-overload` left 10,000 to 111,000 orders unknown. Traces showed brokers with iterations of 10 to 100 ms, and producers whose commit rate fell from 12 to 3 MB/s within a second.
A backlog of 0.6 s then takes over 1.5 s. Producers also left their limit whenever the queue was short for 150 ms, and so approached the deadline several times in one overload.

`PeakCluster` has a constant capacity, and so showed neither. `VaryingCapacityTest` runs four times the peak, and gives each broker a random cost of 1 to 3 times the usual one every 250 ms. Cells are unknown writes, and the longest latency in ms.

| Version | Seed 1 | Seed 2 |
|---|---|---|
| Before | 127; 1,745 | 96; 1,761 |
| A surge triggers at a backlog of 375 ms or a delay of 500 ms, not 600 and 750 | 128; 1,537 | 32; 1,497 |
| The limit ends after 1.5 s below its half, not 150 ms | 127; 1,706 | 0; 1,436 |
| **Both** | 0; 902 | 0; 1,247 |

The cost is that a surge is refused sooner, and that a stall within 1.5 s of an overload meets the overload's limit. A steady producer's triggers are unchanged.

**Tried and removed: 1 MiB from a follower in each iteration.** A follower's connection carries the appends of all its clients, and has the read limit of one. In the traces, the hot stream's producers in the other zones were the first to time out.
With the larger limit, one quiet run had 20,368 unknown orders against 10,082, and two seeded tests failed. It is a patch in the commit "Record two rejected changes for overload and the drain", which the next commit removes.

One run of the chosen thresholds on the benchmark machine met 10.7 cores of steal time. It left no order unknown, but rejected 14 million, so it does not show the gain on a quiet host.
At twice the peak, it rejected 10.9 million at 7.6 cores of steal time, against 3.3 million at 5.3 before the change. That pair cannot separate the cost from the host.

A quiet run of ee139735 then had **no unknown order** in `peak-overload`, with 2.3 to 2.6 million committed orders a second and a longest stall of 1,226 ms. Its `double-peak` rejected nothing.
A run on a starved machine, with 49 cores of run-queue wait, also had none unknown, and showed the cost. It refused 8% of the orders at twice the peak, and a few at the peak after the overload, at latencies of 200 to 500 ms. The limit renews itself while such delays recur. The old rule was not run beside it.
