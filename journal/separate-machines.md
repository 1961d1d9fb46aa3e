# Separate machines

One machine carries about a third of venue peak, so the full rate needs a rig that spans machines. This entry has its
design, and the first runs. Every run had a checked history, and none had a safety violation. None met the latency targets.
Each row is one run, on virtual machines whose speed varies between hosts and over time.

## Design

| Problem | Choice | Not chosen |
|---|---|---|
| Workers share a memory-mapped control file | Each generator has its own copy, which a heartbeat to a coordinator keeps current. Workers and checker are unchanged. | A common start time alone: the drain has barriers, and a matcher needs the last acknowledged offset of all zones. |
| Clocks | Slew each generator toward the coordinator, and report the error bound. | One offset at the start: 10 ppm is 6 ms after 10 minutes. Wall clocks agreed only within tens of milliseconds. |
| 10 minutes make over 40 GB of logs | Delta-encoded gzip per stream and generator, expanded one stream at a time. Measured: 5.3 GB, written and copied in 25 s, checked in 75 s on 8 cores. | Merging histograms: read latency and the safety checks join the logs of several machines. |
| External faults start late | Declare them live, which also drives the standby takeover. | Times given to the checker afterwards: no standby would take over. |
| 200 GB of objects | Twelve stores, and a stateless router beside each broker that hashes the key. | Sharding by stream: the hot one alone writes 50 GB. |

The clock error bound was 1.6 to 7 ms, and 24 ms in the object store outage. So read latencies here are not precise.

## The floor

Traffic between the machines passes user-space tunnels that use their cores. Machines in one zone are as far apart as any others.

| Measure, without load | Result |
|---|---|
| UDP round trip, 6 pairs | p50 3.0 to 4.2 ms, p99 4.8 to 7.9 ms. In a cluster of 76, most medians were 1 to 3 ms. |
| One TCP connection, 456 pairs | Either about 63 or about 190 MB/s, and 29 to 50 from a few machines. Equal with Reno, CUBIC and BBR. |
| One machine to eight | 757 MB/s |
| Synced direct write, mean on 3 machines | 0.25 to 0.36 ms for 4 KiB; 0.35 to 0.47 ms for 256 KiB |

An order from a follower's zone makes five one-way hops, so its real floor here is 2.5 round trips plus a write. The
tables give the report's floor, which is one round trip plus a write, measured under the run's load.

## Toward the peak

Commit `f2f088f`, default settings, CUBIC unless noted. A **group** is the n-th broker and the n-th target of each zone, each on its
own machine. **Equal** is venue peak's total rate, bursts and clients over 48 equal streams. With 16 groups, the rate
ramps up during the warm-up, and the run has 136 machines and 377 cores, generators and object store included. A rejected
order has infinite latency, and so does the stall of a producer whose last order was rejected.

| Workload | Groups | Records/s | Rejected | Ack p50, p99, ms | Floor p50, p99, ms | Longest stall, s |
|---|---|---|---|---|---|---|
| Venue peak x 0.1, BBR | 1 | 150,039 | 0 | 12.6, 37 | 5.2, 22 | 0.13 |
| The same, CUBIC | 1 | 150,039 | 0 | 12.1, 34 | 4.9, 12 | 0.19 |
| Venue peak x 0.2 | 1 | 300,096 | 0 | 14.9, 95 | 3.1, 9.4 | 0.46 |
| Venue peak x 0.4 | 8 | 586,507 | 2.3% | 24, infinite | 3.9, 9.7 | 2.0 |
| Equal, 30 s | 8 | 1,483,267 | 1.1% | 17, infinite | 7.9, 16 | infinite |
| Equal, 30 s | 16 on the machines of 8 | 1,394,203 | 7.1% | 63, infinite | 9.2, 20 | infinite |
| Equal, 30 s | 16 | 1,499,275 | 0.05% | 27, 150 | 17.7, 56 | 0.94 |
| Equal, 600 s | 16 | 1,494,944 | 0.33% | 24, 205 | 11.4, 30 | 10.1 |

Venue peak itself was not run above 0.4. Its hot stream needs 85 MB/s on one connection.

1. **One connection.** At 0.2, a target's relay to its follower carried 52 MB/s with a full 4 MB send queue, while no
   machine used 3 cores. That connection carries two thirds of a group's bytes.
2. **Placement by count.** Streams 0, 1 and 2 go to the first broker of each zone, which is one group. At 0.4 its targets
   received 65 MB/s, and those of the last group 6. Eight groups therefore carried less than twice what one did.
3. **Packets.** Equal load sends 1.7 to 2 million packets a second, and already 1 million at a quarter of the rate, because
   batching takes only what is queued. The round trip rose from 2 ms to 10 to 15. Two servers on each machine, to halve the
   bytes per connection, was a wrong guess: the busiest tunnel thread stayed near 85% of a core, and rejections rose sixfold.
4. **One slow machine.** In the 10-minute run, the same broker had the longest send queue in both samples. It was never
   declared down, so it kept its stream. Rolls, 245 in the first 510 s, replace a target and cannot help there.
5. **Idle cost.** With 96 nodes and no load, a controller's loop used up to 90% of a core, and each link between
   controllers carried 2 MB/s. The nodes sent 300,000 packets a second. With 48 nodes the loop used 26 to 56%.

The event loops of brokers and targets stayed below 45% of a core with 16 groups, and no disk wrote over 60 MB/s.

## Faults

Equal load on 16 groups. Injecting a partition took 0.8 to 2.4 s, which lengthens stalls and the time of unknown answers.

### Zone a is cut for 60 s

| Version | Rate factor | Stall at the cut, s | Owner changes after the heal | Commits after the heal: lowest, and after 30 s | Floor p50, p99, ms |
|---|---|---|---|---|---|
| `f2f088f` | 1 | 2.0 | 603 | 11%, 44% | 8.8, 23 |
| `25272c1`, with both bounds below | 1 | 1.5 | 107 | 45%, 66% | 6.4, 19 |
| `72f32f2` | 0.5 | 2.2 | 125 | 62%, 86% | 4.8, 22 |
| `72f32f2`, `failure_timeout: 1s` | 0.5 | 8.3; 4.8 before the cut | 0 | 86%, 97% | 6.0, 22 |

The cut is survived, and the heal is the outage. In the first run the longest finite stall after it was 21 s. Three things
amplified each other:

- A client without an available broker attached to one more every 50 ms, and each such broker follows the stream. Brokers
  received 3.4 GB/s while clients received 0.27, and one owner sent 325 MB/s. `72f32f2` bounds this.
- The controller preferred a broker without a hold-down to any amount of balance. Six seconds after the heal, two brokers
  owned 42 of the 48 streams. The second run had a bound of twice a broker's share; `5f4e74d` has three times.
- Catch-up reads delay heartbeats, so brokers are declared down, and each takeover causes more catch-up. This remains.

The second run has both bounds and the changes to catch-up in `25272c1`, so the gain of each alone is not known. Halving
the rate did not remove the takeovers, and a longer `failure_timeout` did. That run's stalls were long even before the cut.

### Every server loses power

At `72f32f2` and the full rate, targets, brokers and controllers lost power within 3 s, in that order. One target's
machine was also lost for good. The first commits came about 2 s after the restart. Commits reached 46% of the offered
rate after 6 s, and 97% after about 45 s, through 88 owner changes. The longest finite stall was 37 s. The floor was 8.9 and 28 ms.

### The object store is unreachable for 5 minutes

At `72f32f2` and the full rate, with a 640 MiB WAL on each target, which is about 30 s. The floor was 9.1 and 30 ms.

| Period | Records/s | Rejected | Ack p50, p99, ms | Longest stall, s |
|---|---|---|---|---|
| 10 s before | 1,479,538 | 1.4% | 36, infinite | 1.4 |
| First minute | 1,491,586 | 0.56% | 27, 289 | 1.4 |
| The other four | 1,493,338 | 0.46% | 26, 249 | 3.2 |
| 90 s of drain | 1,472,144 | 1.8% | 57, infinite | infinite |

The outage is no worse than the runs without a fault. Targets spilled 269 GB, at most 6.6 GB each, and their disks wrote
twice as much as usual. Uploads then rose to 1.1 GB/s. When the traffic ended, 90 s after the heal, about 180 GB were left;
95% was gone 170 s after the heal, and all of it after 270 s. So the drain time under continued load is not measured.

## What the product needed

- Placement by bytes per second, and a way to move a stream off a broker that is slow but up.
- Several connections between two nodes, or a stream's entries striped over them.
- Fewer packets when the round trip is long, such as a bound on the writes in flight on a connection.
- A limit on catch-up that reacts to delay, and a failure detector that tolerates congestion.
- Health checks and controller gossip whose cost does not grow with brokers times targets.

## After placement by load

[placement.md](placement.md) and [many-streams.md](many-streams.md) have the changes, and
[performance-of-0.1.0.md](performance-of-0.1.0.md#separate-machines) the figures. This section has what that leaves out. The runs took 394 core-hours.
Up to three clusters ran at once, on machines that may share hosts. The long runs got the machines with the least steal time in an earlier run.

- **The heal.** With adaptive timeouts, 16 groups at the full rate had 2 changes of owner after a heal, against 107 before.
- **Fewer packets did not clearly help.** I made every event loop sleep so that it ran at most once per millisecond. A broker's packets halved. Venue peak
  then rejected nothing at 0.7, against 1.6%, but 0.4% at 0.3, against none. It was one run, beside a cluster in a failover storm, so I left it out.
- **A backlog is read one fetch at a time.** After the object store's outage, the hottest stream's spill grew from 9.0 to 11.1 GiB in 235 s, so its offload ran
  at about 25 MB/s. That fits 1 MiB per round trip, transfer and processing. The readers that missed the check's deadline, and final reads that took as long as
  their runs, fit it too. Several fetches in flight should fix it; that was not tried.
- **The hottest owner sends more than it should:** 290 to 330 MB/s for a stream of 46, where three targets, the object store and one reader make 230. The
  difference is two more copies. I suspect the followers' relay timeout of 10 ms, which this network often exceeds.
- **One run of two groups failed its check** with `incomplete_read`, `divergent_reader` and `wrong_outputs`. A broker's machine had lost over a core, and a
  matcher was still behind at the deadline. The first example of each of the last two rules is the offset just after the final read's end, which fits a matcher
  that kept writing during that read. I did not examine the other records, and its history is gone. A second run on other machines passed the safety checks.
- **Two runs have no result.** I stopped the scaling run of 16 groups by mistake during its final read, and a load generator's machine was lost 4 minutes into a
  10-minute run at 0.55.
- **The power loss** stopped all servers within 2 s, and then dropped the unsynced writes of one machine after another. Brokers have no disk, and were killed. The
  recovery took about 100 changes of owner for 48 streams.

**The failed check was the rig's.** The final read is the checker's reference, and a record past its end contradicts it. A synthetic history
with one output after that read gives exactly those three rules. The final read now waits for a late matcher while it makes progress,
and no matcher writes during it. Only stopping the matchers would have left `wrong_outputs` for their missing outputs. The checker is unchanged.

**A destroyed broker,** traced once with a hottest stream of 35 MB/s. The takeover was complete after 0.2 s. Its zone's clients left the dead
broker after their 400 ms, and had acknowledgements after 0.7 s. But from then on the new owner was overloaded: it rejected up to 45% of all orders,
found each target slow in turn, and rolled five times in 3 s. Some connections of that cluster carried only 16 to 30 MB/s. So the long stalls are probably
missing capacity, which the rolls make worse. That is not fixed. The heal in the same run stalled for 0.27 s; its 2.6 s in the earlier run remain unexplained.

Still missing from the list above: several connections between two nodes, a way to leave a slow broker, and idle traffic that does not grow with the cluster.

## With TLS and forwarding

**The question.** On one machine, all servers share 32 threads and emulated disks, so more groups add no capacity, and a cut zone frees cores for the others.
With separate disks and TLS, does the peak survive a zone's cut and heal on 12 server machines, and does throughput grow 1.8 times for each doubling from 2 to 8 groups?
The smallest cluster for the first part has 12 server machines. The second needs 24, if each runs one broker and one target.

**The answer: the cut is survived, but the peak is not free of rejections, and growth was not shown.** The product was `1573fadb`. Each of 12 virtual machines with 8 cores ran one broker and one target, so there were four groups.
Three also ran a controller. Twelve generators had 4 cores each, and four object stores 3. All runs had TLS, real disks and a history without violations. They took 59 core-hours. Each row is one run.

The first run is left out: no upload was confirmed, because the rig's router put a copy and its source on different shards. That is fixed.

### The peak through a cut of zone a for 15 s

This is `venue-peak.yaml` with its hot stream, which the earlier cluster could not carry. Before the second run, I replaced the two machines with the most steal time.

| Run | Most steal time of a server, cores | Rejected before the cut | On the majority side, during it | From 5 s after the heal | Ack p50, ms | Floor p50, p99, ms |
|---|---|---|---|---|---|---|
| 1 | 4.3, on one machine throughout | 28,283 in 15 s | About 15,000 a second | 176,733 in 25 s | 15.5 | 9.1, 36 |
| 2 | 4.4, on another, until the cut removed it | 71,976 in 15 s | 0 from 0.3 s after its start. The window before that also has the starved machine. | 120,520 in 25 s | 13.3 | 8.9, 37 |

Outside the cut, the rejections coincide with two gray failures. A broker whose machine has lost half its CPU time gives up its streams, but stays its zone's follower. And after the heal,
one target left and rejoined the hot stream every 3 to 4 s, with a roll each time. I did not trace single orders, so both are suspects.

### Groups

Each group has 12 equal streams. The rate rises in steps of 7 s, up to 800,000 records/s for each group.

| Groups | Highest step without a rejection | Rejected at the last step | Ack p50, p99 at 400,000 for each group, ms | Most steal time, cores | Floor p50, p99, ms |
|---|---|---|---|---|---|
| 2 | 1.6 million, the last; 566 at 1.2 million | 0 | 9.8, 61 | 3.0 | 4.6, 16 |
| 4 | 1.6 million | 15% of 3.2 million | 16.9, 106 | 3.8 | 10.9, 44 |
| 4, with `-XX:ActiveProcessorCount=3` | 2.4 million | 1.0% of 3.2 million | 14.0, 84 | 1.8 | 11.8, 48 |

The required growth of 1.8 is missed, so I did not run 8 groups. The floor more than doubled with the second pair of groups, and a round trip is not the product's work. So the machines probably share hosts, and the run measures those.
The last row turns off polling and socket threads. A server's machine used 3 cores at a fifth of the peak, mostly in polling loops, which costs nothing on dedicated cores but may cause steal time here. One run does not prove that.

## After the drain of a slow broker

**The questions.** Does the [drain](slow-broker.md) end the rejections that a starved machine caused at the peak on 12 server machines, and what causes the rest?
And does throughput grow with the groups when each machine is small enough that its own cores are the limit, and not the shared host? One machine can answer neither.

**The answers: the peak is still not free of rejections, and the saturated throughput grows 1.7 and 1.8 times.** The product was `5a7a8a68`, with TLS and real disks. Each row is one run, and no history had a violation.
The runs took 84 core-hours, about 16 of them while a blocked command kept me from ending the second cluster.

### The peak again

Twelve machines with 8 cores each ran one broker and one target. Zone a was cut for 16 s. In the windows that lie wholly within the cut, no order of the majority side was rejected.

| Load | Most steal time of a server, cores | Rejected before the cut | After the heal | Ack p50, ms | Floor p50, p99, ms |
|---|---|---|---|---|---|
| `venue-peak` | 2.7 | 0 | About 70,000 a second for 3.5 s, and 29,000 later. None in the last 20 s. | 18 | 3.6, 33 |
| The same, with that machine replaced | 1.9 | 152,841 within 7 s | About 45,000 a second for 4 s, and 163 later | 18 | 3.7, 27 |
| `venue-spread` | 1.4 | 9,116 | 516,032 in the last 20 s, with 206,921 unknown | 15 | 5.1, 20 |

- The first two runs rejected at most 70,000 orders a second, which is one zone's share of the hot stream. So one link is the suspect. I did not trace single orders.
- In the third run, one machine's send queues to three others stayed full from the heal on. Alone, it later sent 81 to 174 MB/s on one connection, where the others sent 125 to 214. Its broker was drained only at the end of the traffic, because no drain starts within 20 s of a heal.
- Four connections carried 1.6 to 2.1 times what one did, in 10 pairs of machines. So striping a stream over connections would help on this network. It is not built.

### Groups on small machines

Each machine had 3 cores for a broker, a target, the rig's router and its tunnel. Each group had 12 equal streams, and the rate rose in steps of 100,000 records/s for each group.

| Groups | Server machines | Highest step without a rejection | Most committed records/s, in the overload | Growth | Ack p50, p99 at the first step, ms |
|---|---|---|---|---|---|
| 2 | 6 | 400,000 | 1.14 million | | 29, 146 |
| 4 | 12 | 400,000; 0.8% rejected at 800,000 | 1.96 million | 1.73 | 38, 254 |
| 8 | 24 | 800,000; 0.2% rejected at 1.6 million | 3.59 million | 1.83 | 31, 222 |

Nearly every server showed 2.3 cores of work and 0.4 of steal time in the overload, so the machines' own limit decided, as intended. That is too little CPU time for a useful latency, and the overload left 0.1 to 2% of the writes unknown.
The growth says that no central part limits 8 groups. It is no figure for sizing.
