# An iteration in two passes

**Problem.** With TLS, venue peak had an ack p50 of 5.2 ms and a p99 of 10.2 to 12.9, against a limit of 10 and a goal of 7. [Cheaper records](cache-misses.md) had gained little.

**Result.** A broker now reads the targets, writes, reads the clients, and writes again. That costs no CPU time. It lowered the median by 0.5 ms, and p99 by 0.6 to 1.9 ms, to about 9.
**The goal of 7 ms is missed, and the read p99 is still 10.1 to 10.4 ms.** No other variant gained more than the noise.

## Method

A prototype on 1573fadb traces each 128th order, and reads its switches from shared memory. One run of `venue-peak.yaml`, with TLS and emulated syncs, changes the variant every second, in shuffled rounds.
So each variant gets 11 to 15 s and about 50 bursts, and all meet the same host. The machine was otherwise idle, with 32 virtual EPYC threads. The runs end without the history check.
The prototype is a patch in the commit "Keep the prototype of the loop's variants", which the next commit removes.

Medians repeat within 0.07 ms. A p99 does not: it was 9.96, 10.7, 11.0 and 12.3 ms for the unchanged product, and one stall can move it by 1 ms.

## Where the time goes

Each cell is the mean of the orders near the median, and of those near p99, in ms. The columns are from two runs.

| Phase | Before | Two passes, and the smallest output first |
|---|---|---|
| Generator (rig) | 0.18, 0.36 | 0.19, 0.62 |
| Client's queue | 0.48, 0.81 | 0.50, 1.14 |
| Client to broker | 0.43, 1.16 | 0.37, 0.97 |
| Follower to owner; 0 for a local owner | 0.74, 1.70 | 0.64, 1.31 |
| Ordering | 0.14, 0.39 | 0.06, 0.15 |
| Owner to the second target, through the forwarder | 0.84, 1.36 | 0.85, 1.50 |
| That target's WAL, with a sync of 0.4 ms | 0.98, 1.15 | 0.98, 1.16 |
| Its notice to the broker's `Acks` | 0.83, 2.02 | 0.74, 1.65 |
| Broker to the client's callback | 0.60, 1.07 | 0.55, 1.16 |
| Steal time, cores | 0.05 | 0.31 |

Beyond the floor of 1.7 ms, the median now has three parts of about 1 ms each: the brokers' loops, the clients' pacing, and the targets. No single one can give the 2 ms that the goal needs.

- **Bursts are under half of the tail.** A burst raises the median from 4.8 to 6.3 ms, and it takes about 24 ms to return. Half of the slowest orders come later than that, where p99 is still 8.8 ms.
- **A broker's iteration** has a p50 of 0.49 ms and a p99 of 2.3, weighted by time. Its tick and its background steps each take 1% of the time, and up to 0.7 ms at once. All six owners have the same p99.
- **A read waits in the client's process.** Near p99, an entry takes 1.6 ms from the broker to the client's loop, and 1.7 ms from there to the poll; the medians are 0.5 and 0.3. A zone's clients use 80% of their 3 cores.

## The passes

Input waits half an iteration to be read. Its answer then waited for the rest of the iteration, three times for each order. With two passes, it waits only for the rest of its own pass.

| Run | Steal | Unchanged: ack p50, p99; worst of the 8 busiest streams; read p99 | Two passes |
|---|---|---|---|
| 1 | 0.05 | 5.22, 9.96; 10.7; 10.0 | 4.74, 9.35; 9.6; 10.1 |
| 3, also with the smallest output first and no early writes | 0.31 | 5.50, 12.3; 13.8; 12.8 | 4.88, 9.58; 9.9; 11.1 |
| 4, with a write before the timers, as built | 0.07 | 5.21, 11.0; 11.9; 11.2 | 4.74, 9.06; 9.3; 10.4 |

Netty handles sockets in the order of epoll's list. It is level-triggered (checked in the source of 4.2.21), so a pass simply ignores the other's events, and the second poll also sees what has arrived meanwhile.
The first pass takes the connections that already had the [larger read limit](collapse.md). The simulation's loop has one pass.

**A mistake.** Run 2 also moved sockets between threads, which put the clients' sockets in the first pass. The gain vanished: 5.25 against 5.14 ms. So the split between commits and appends gives the gain, and more writes alone do not.

## Variants that were not adopted

Cells are ack p50 and p99 in ms, each beside its baseline in the same run.

| Variant | Baseline | Variant | Note |
|---|---|---|---|
| Three passes: targets, clients, followers | 4.74, 9.35 | 4.89, 9.28 | More entries and writes |
| The smallest output is written first | 4.74, 9.06 | 4.72, 9.37 | |
| That, and no early write at 60 KiB | 4.74, 9.35 | 4.72, 8.81 | Within the noise, and one hot stream needs the early write |
| That, two passes in targets, and the next WAL write starts before the notices | 4.74, 9.06 | 4.67, 8.58 | The same |
| No forwarding | 5.22, 9.96 | 5.39, 12.3 | Its hop pays even at the median |
| Forwarding times out after 105 ms, not 5 | 4.88, 9.58 | 4.79, 10.8 | One stream had 28.6 |
| A client's period is at most 0.4 ms, with a larger share | 5.22, 9.96 | 4.84, 10.8 | Clients wait 5.6 cores for a CPU instead of 2.8 |
| At most 1.3 ms | 5.22, 9.96 | 5.38, 10.0 | |
| At least 0.5 ms, also for the matchers | 4.88, 9.58 | 4.81, 10.7 | 0.3 cores less |
| A client also reads in the middle of its pause (run 2) | 5.25, 11.8 | 5.11, 10.4 | Clients wait 4.0 cores; read p99 12.1 |
| A target holds relays until its next notice (run 2) | 5.25, 11.8 | 5.20, 10.1 | The unchanged product had 10.7 there |
| A target's period is at least 0.25 ms (run 2) | 5.25, 11.8 | 5.38, 10.2 | |
| Targets poll | 4.74, 9.06 | 4.62, 9.03 | 0.9 cores more; read p99 11.5 |
| A paced socket thread on a shared core runs the clients' sockets | 5.14, 10.7 | 5.22, 9.77 | Worse than two passes alone |
| A socket thread runs the targets' sockets | 5.14, 10.7 | 5.69, 13.4 | |
| Rig: the brokers' packets are routed on the shared cores (RPS) | 4.88, 9.58 | 5.04, 10.4 | 1.8 cores more |
| Rig: clients may also use the object store's 2 cores | 4.88, 9.58 | 4.87, 9.60 | |

| Not built | Estimate |
|---|---|
| Producers send to the owner | It saves one pass, but a gateway writes to 6 brokers instead of 2. That is about 1.6 more client cores, and they have none. If the owner also acknowledges, an order needs a second round trip. |
| The WAL writer takes its next group without the loop | 0.13 ms. The open group would need a lock. |
| Deliveries and matchers' outputs wait behind orders | Their limits have no slack. |

## Fewer cache misses in a commit

Each delivery read the header of the oldest cached entry, and each committed entry ranked its log in the tail cache. Now the ring keeps that offset, and a commit ranks once.
One paired run of the [loop benchmark](loop-cost.md) at a period of 0.6 ms had 4,250 ns for each record in the brokers before both changes, 4,337 with two passes, and 4,116 with both. The unchanged targets differed by 6%, so this gain is uncertain.

## The read limit in the simulation

`PeakFailureTest` failed for a while with servers at a quarter of their speed, after iterations of over 100 ms. The simulation reads a whole message at once, and an `Append` of 256 KiB stands for 6.4 MB there.
So **it does not apply a broker's read limit as a socket does.** Appends of 32 KiB come closer. With those, the hot owner spends its time on the other owners' entries, and its own writes time out:

| `Append`, read limit | Seeds of 6 with unknown writes |
|---|---|
| 256 KiB, 256 KiB (the product) | 1 |
| 32 KiB, 256 KiB | 6 |
| 32 KiB, 1 MiB | 0, but two other tests of that class fail |
| 32 KiB, 4 MiB | 6 |

Nothing was changed. Real brokers may be weaker in that fault than the simulation shows; that was not run.
