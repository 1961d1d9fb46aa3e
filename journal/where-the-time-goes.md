# Where the time goes at venue peak

**Problem.** With TLS, venue peak misses its p99 of 10 ms. The [hop trace](hop-trace.md) had timed each hop by itself, so it could not say where one slow order waits.

**Result.** The servers are busy, not waiting. A slow order queues at a broker's loop up to three times, and that loop is computing for 95% of the longest wait. So brokers need less work for each record.

## Method

Each build ran `venue-peak.yaml` once, shortened to 30 s and a WAL of 15 s, with TLS and emulated syncs, on one virtual machine with 32 threads. That is the full rate, but not on separate machines.
A prototype recorded every message of each 64th order, and each loop iteration's wall and CPU time, for 10 s. That gave 117,000 orders. Then `perf` sampled all cores for 4 s.
The prototype is the commit "Trace each 64th order through all processes", which the next commit removes.

*Old* is 6385c03d, at 0.3 cores of steal time during the trace and 1.0 in the whole run. *New* is f48733f7 with confirmations in rounds, at 0.14 in the whole run.

**The two columns show no gain.** Untraced and on a quiet host, the old build had a p99 of 13.4, 14.2 and 15.3 ms. Its traced run met a slower host, so it shows how that build behaves near saturation.

## Time and limit

| | Old | New | Limit | How the limit is counted |
|---|---|---|---|---|
| Ack p50, ms | 8.95 | 5.54 | 1.7 | One cross-zone round trip and one synced write, as the floor probe measured them in earlier runs |
| Ack p90, ms | 22.1 | 7.9 | | |
| Ack p99, ms | 40.2 | 11.8 | 5.4 to 5.8 | The probe's p99 in the same runs, which includes its own wait for a core |
| Slowest order, ms | 74 | 25 | | |
| Cores of servers and client library | 18.6 | 17.4 | 7.2 | Calculated from microbenchmarks: TCP 1.8, TLS 0.7, copies and checksums 0.5, and 4.2 for 131 busy directions with a packet every 0.5 ms |

The median is 3.3 times its limit, and CPU time 2.4 times. The loops batch, so their CPU time says little about headroom; see [their cost at a fixed period](loop-cost.md).

## An order's phases

*Typical* is the mean of the orders between p45 and p55, and *slowest* that of the slowest 1%, in ms. A hop runs from the call of `send` to the receiver's handler.

| Phase | Old, typical | Old, slowest | New, typical | New, slowest | New: the phase's own p50, p90, p99 |
|---|---|---|---|---|---|
| Generator (rig) | 0.27 | 0.29 | 0.18 | 0.33 | 0.13, 0.38, 1.01 |
| Client's queue | 0.64 | 0.66 | 0.50 | 0.73 | 0.46, 0.90, 1.52 |
| Client to broker | 1.02 | 8.51 | 0.54 | 2.24 | 0.47, 1.18, 2.39 |
| Follower to owner; 0 for a local owner | 1.80 | 5.35 | 0.90 | 3.04 | 0.99, 1.97, 3.45 |
| Ordering | 0.48 | 1.67 | 0.16 | 0.47 | 0.09, 0.41, 1.13 |
| Owner to the second target | 0.83 | 1.25 | 0.60 | 0.74 | 0.63, 0.93, 1.28 |
| That target's WAL, with a sync of 0.4 ms | 1.04 | 1.39 | 0.97 | 1.03 | 0.97, 1.19, 1.42 |
| Its `Synced` to the broker's `Acks` | 1.93 | **25.22** | 1.03 | **3.76** | 1.02, 1.92, 3.77 |
| Broker to client, and the callback | 0.94 | 3.98 | 0.67 | 1.36 | 0.63, 1.11, 1.82 |

## What the threads do

Figures are cores, old and then new. *Sending* is socket calls. *Routing* is the rig's router and the receiver's TCP input, which Linux runs on the sender's core. *Other* is mostly polling and waking.

| Threads | Computing | TLS | Sending | Routing | Disk | Other | Waiting for a core | Sleeping |
|---|---|---|---|---|---|---|---|---|
| 6 broker loops | 2.98, 2.67 | 0.78, 0.79 | 1.11, 1.23 | 0.95, 1.14 | 0 | 0.12, 0.15 | 0.0, 0.0 | 0.1, 0.0 |
| 6 target loops | 1.23, 1.38 | 0.44, 0.52 | 0.62, 0.61 | 0.45, 0.52 | 0 | 0.33, 0.39 | 0.6, 0.6 | 2.3, 2.0 |
| 6 WAL writers | 0.20, 0.15 | 0 | 0 | 0 | 0.19, 0.17 | 0.12, 0.11 | 0.3, 0.3 | 5.2, 5.3, with the emulated sync |
| 15 client loops | 2.90, 2.65 | 0.39, 0.42 | 0.59, 0.63 | 0.57, 0.63 | 0 | 0.39, 0.42 | 3.2, 2.7 | 7.0, 7.5 |
| Uploads | 1.55, 0.81 | 0 | 0.16, 0.08 | 0.10, 0.04 | 0 | 0.17, 0.06 | 3.8, 0.9 | |

The controllers used 0.80 and 0.57 cores, and the compilers 0.91 and 0.70. The rig's generator, delay line and object store used 5.3 and 5.5. Of 32 threads, 8 and 9 were idle.

## Why the slowest were slowest

| | Old | New |
|---|---|---|
| Longest phase | `Synced` to `Acks` for 99% | That for 48%, follower to owner for 33%, and client to broker for 15% |
| The receiving server was computing, in that phase | 97% | 95% |
| A broker's iteration, weighted by time: p50, p99, ms | 1.25, 12.6 | 0.63, 3.1 |
| Sent in a burst or its next 5 ms; 9% of all orders are | 13% | 53% |
| Owned in the hot stream's group; about 53% of all orders are | 99% | 43% |

In the old run, one group's brokers had a backlog of several iterations on their targets' connections. Reading those first cut that phase of the slowest orders to 8.9 ms, in one trace of a quiet run with a p99 of 23.6 ms.
In the new run, all six brokers share the tail, and bursts cause half of it. No fault, disk or slower process is involved.

**What stands in the way:** a burst triples the input of loops that have no idle time. Of a broker's loop, 45% is Java, 34% is sockets and TLS, and 19% is the rig's routing.
Fewer frames and one copy in place of three would reduce all of these. Neither is built.

## Single runs of development builds

All have TLS, emulated syncs and a history without violations. Times are in ms. The [manual](../docs/performance.md) has the alternating runs.

| Workload | Build | Steal | Rejected | Ack p50, p99 | Longest stall |
|---|---|---|---|---|---|
| Venue peak, 30 s | 6385c03d | 0.01; 0.03; 2.4 | 0; 0; 247 | 5.5, 13.4; 5.8, 14.2; 13.6, 115 | 39; 39; 1,035 |
| | bd61bb4a | 2.4 | 0 | 9.0, 27.7 | 54 |
| | That without huge pages | 0.41 | 0 | 6.7, 17.4 | 46 |
| | bd61bb4a with fewer cache misses | 0.08 | 0 | 5.9, 14.2 | 31 |
| | *Merged:* 37bf74d7 with that, the relief of owners, and confirmations in rounds | 0.06 | 0 | 5.6, 14.5 | 47 |
| `peak-broker-loss` | Group failover and the stable overload only, two versions | 0.53; 0.49 | 235,973; 624,330 | 13.1, 240; 12.1, infinite | 1,071; 1,994 |
| | Merged | 0.93 | 71,395 | 10.2, 169 | 595 |
| `peak-maintenance` | Before the relief of owners | 0.01 | 307,368 | 10.4, 496 | 1,285 |
| | Merged | 0.05 | 0 | 7.8, 54.8 | 171 |
| `peak-open` | Merged | 0.21 | 0 | 6.4, 18.3; p99 28.7 in the first second | 50 |
| `peak-zone-loss` | Before the relief of owners | 0.02 | Under 0.01% outside the isolated zone | 7.2, 68.9 | 294 |
| `peak-overload` | Group failover and the stable overload only | 0.07 | 6,836,583, and 11,188 unknown | Afterwards 15.7, 59.6; read p99 12,427 | 2,072 |

**A wrong guess.** From the two runs at 2.4 cores of steal time, I concluded that the new code tolerates a contended host far better. The later alternating runs had 32 against 37 ms at about 4 cores.
One build's p99 varies more than any change moved it, so these runs cannot show what huge pages or fewer cache misses gain. Only the uploads' gain is clear: 0.9 to 1.0 cores against 1.6 to 1.9.
