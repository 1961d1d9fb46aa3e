# Bounding the controller's work

## Problem

The planner ran unbounded on the Raft loop, whose leader timeout is 150 ms. A deposed leader discarded its plan, and the next one computed it again.
The research measured one call of the planner in release 0.3.0, with the C1 compiler:

| Groups | Streams | Tick, ms | Zone loss, ms | Balancing round, ms |
|---|---|---|---|---|
| 4 | 1,024 | 1.3 | 44 | 13 |
| 16 | 4,096 | 3.9 | 207 | 576 |
| 50 | 4,096 | 5.5 | 522 | 8,610 |
| 50 | 20,000 | 33 | 2,895 | 44,124 |

With 50 groups and 4,096 streams, a zone's loss took 4 to 10 s and 7 to 12 elections. With 17 groups and 20,000 streams, it never completed.
After a restart of all servers, 4,096 streams changed their owner 13,000 to 18,000 times. One client with 256 concurrent `describeStream` calls caused 8 elections in 7 s.

## Design

| Question | Choice | Not chosen |
|---|---|---|
| The bound | Counts of streams, pairs and bytes, so that the simulation stays deterministic and `PlanSizeTest` can assert them | A time slice of 5 ms; planning on another thread, which needs a copy of the metadata |
| Finding streams | `StreamIndex`, which every controller updates from the changes | An index that a new leader builds: that is the moment of a zone's loss |
| Choosing an owner | The two followers first. Only they can have no penalty, so the result equals that of ranking all brokers. | A heap by load: each assignment changes the load of a whole group |
| Balancing | Each broker against its followers and four brokers of each zone, which is exhaustive up to four groups. One listing yields all moves that do not affect each other. | Only the most and the least loaded brokers: a few unmovable streams would block all others |
| Health | Deltas, with the numbers that change under load in a record of their own | Whole heartbeats when they differ: under load, each has a new version in every tick |
| Large updates | Encoded on another thread | Pages by version: a node would hold a state that never existed |
| Progress of an owner | Its number of unavailable streams falls to a new minimum | Any completed takeover: new streams would hide a stuck one for good |
| Admin reads | The broker's copy, after a shared linearizable read, within a budget | Refusing at once beyond the budget: clients retry within 80 ms, which is a flood too |

The selectors are fields of `DescribeCluster`, so a client of 0.3.0 takes the same path, and only pays more of the budget.

## Results

`ControllerBenchmark` runs three real controllers with 300 emulated nodes and 20,000 active streams. CPU time passes as simulated time, and sockets have the modelled cost of
[simulated-cpu.md](simulated-cpu.md). The emulated nodes take over at once and never roll, so these are lower bounds. Each cell is one run, on a machine with a load average of 40 to 330,
which inflates CPU time.

| Version | A follower's zone, s | The leader's zone, s | Longest iteration in the loss, ms |
|---|---|---|---|
| Bounded plans, health deltas, a budget for publishing | 1.63 | 2.12 | 29 to 39 |
| Large updates only from the zone's controller | 1.90, with a profiler | 2.11; 1.35 with C2 | 29 to 32 |
| Hashed lookups, and one health delta for both peers | 1.97 | 2.12 | 27 to 35 |
| Watermarks use only the room that is left in an entry | 1.53 | 1.64 | 27 to 28 |

No such run had an election beyond the one that replaces a lost leader, except a run with C2 in which one iteration was charged 591 ms at a load average of 330.
Three runs at that load also had an iteration of 99 to 179 ms before the loss. I suspect page faults, and did not check it.

**The targets of 1 s and 20 ms are missed.** An entry needs two or three iterations of 15 to 25 ms, and a zone needs 27 entries. Heartbeats alone take about half a core.
The second row lowered the steady load from 0.95 to 0.85 cores, and gained nothing for the loss. The third gained nothing that I could measure.
With only the modelled cost of input and output, the loss takes under 1 s, which `ControllerScaleTest` asserts.

With the research's own tool, which has no socket cost, 50 groups and 4,096 streams took 0.30 s and no election. A refill of an empty zone made 6,650 moves for 6,650 streams.
Its longest iteration took 56 to 76 ms; the first plans of a process, which link and interpret their code, are the likely cause.

## Relief of a saturated owner

After the kill of the hottest owner, the research saw its successor replicate 380 MB/s and the third broker 160, for the 30 s in which balancing pauses. Its prototype moved four streams every 500 ms,
from 500 ms after the failover, and changed a split of 350 and 120 to 260 and 215. `SaturationRelief` has no initial delay, and may use a broker in its hold-down.
It never flaps, because each move lowers the sum of squares, and weights fall only over minutes. `SaturationReliefTest` shows the decisions.

One run of `peak-maintenance` with this change and several others rejected nothing. One run of `peak-broker-loss`, at 0.9 cores of steal time, rejected 71,395 orders. It had seven changes of owner at the kill,
and further ones 3 s after the broker had registered again. In between, p99 stayed above 100 ms and nothing moved. Relief stays within the group, and gives nothing to a saturated follower.
Moves to the other group were not built. By calculation, the sum of squares would move almost nothing there, so they need the highest broker's load as their objective.

## What went wrong

1. **A failed follower first had no load in the model.** When a zone's brokers returned one after the other, the groups differed for a moment, and `ManyStreamsTest` saw four needless moves. It now keeps its load.
2. **The health reports were the probe of a slow leader.** They filled its share of a throttled uplink, so its round trips passed two failure timeouts at once. With deltas that took 4 s, and a takeover 1.8 s, which
   `ThrottledZoneTest` found. The leadership now moves after one failure timeout.
3. **Generated `equals` and `hashCode` of records are slow with C1.** Those of `NodeInfo` were a fifth of the samples.
4. **Two tests depended on details.** `BalancingDelayTest` needed an imbalance that only a substitute follower had caused, and now has 96 streams. `AcceptedLossTest` corrupted the last group of a WAL, which counts as corruption only if another follows.

## What remains

- Every node still gets every change, and sends 40 heartbeats a second to each controller.
- Two transfers still encode all metadata on a controller's loop, about 50 ms for 20,000 streams: a Raft snapshot for a follower, and a starting node's check for an outage, which is paced to a tenth of the time.
  A broker encodes all of it for the status, and for a client of 0.3.0.
- Brokers that start more than 1 s apart still take some streams over twice.
- The stream limit stays at 4,096, since the brokers were not tested above it.

## A second pass at the zone's loss

A profile of only the loss showed three costs that the flat profile of a whole run had hidden. Each row is one run of a follower's zone with C1, at a load average of 40 to 125, so differences under 0.2 s are noise.

| Version | Time, s | Longest iteration, ms |
|---|---|---|
| Before | 1.86 | 39 |
| MicroRaft no longer formats each entry that it sends (8% of the samples); no large update for a silent node; no weight update without a change | 1.67 | 35 |
| Targets get a failover's changes once a second | 1.16, 1.30, 1.32 | 33 to 42 |
| The same with C2 | 0.95 | 39 |
| The load model is built once, and without the generated `equals` | 1.91, 1.29, 1.33 | 26 to 34 |
| The same, the leader's zone | 1.16, 1.11 | 28 to 29 |

I did not find out why one run took 1.91 s. The benchmark now starts with a failover of six streams, as a real controller's warm-up does; that changed nothing that I could measure. No run had an election beyond the one for a lost leader.

On a machine without steal time that ran twelve such processes at once, three runs of each gave:

| | Time, s | Longest iteration, ms |
|---|---|---|
| A follower's zone, before | 1.23, 1.36, 1.37 | 27, 30, 31 |
| The same, now | 0.96, 0.96, 1.20 | 21, 19, 24 |
| The leader's zone, before | 1.21, 1.27, 1.51 | 30, 27, 28 |
| The same, now | 0.92, 1.06, 1.09 | 23, 22, 24 |

**So 1 s is met in three of six runs, and 20 ms in one.** Detection takes 0.2 s, and the 27 entries take 25 to 40 ms each, of which heartbeats are over a third. The longest iteration is the first plan, which builds the load model and lists 6,667 streams.
C2 gained about 0.2 s in one run. It stays off, because its compilations would compete with the append path on shared machines, and that was not measured.

## A third pass

Two runs of each variant, on a machine with a load average of over 100. "Shorten a controller's iterations in a zone's loss" has all changes, and the next commit removes those without a gain.

| Version | Time, s | Longest iteration, ms |
|---|---|---|
| Before | 1.26, 1.29 | 32, 37 |
| A first plan of 32 streams after a long list; health reports reused between the entries; strings through arrays | 1.31, 1.27 | 27, 26 |

The time did not change, so the reuse of reports is gone. By itself, decoding a stream's metadata with C1 fell from 7.0 to 4.2 µs, which stays: decoding is 15% of a real controller's loop while 20,000 streams roll. Encoding gained nothing.
**1 s and 20 ms are still missed.** The leader is 0.92 cores busy throughout. Only fewer heartbeats or C2 would free a third of that.
