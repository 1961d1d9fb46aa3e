# Development runs of the scorecard

**Problem.** Eight mechanisms changed the append path at once, and only an idle machine can time them. These runs guided that work. [The manual](../docs/performance.md) has the result.

All have TLS unless noted, and emulated syncs, on a virtual machine with 32 threads. Each is one run, and so a hint: one build's p99 at venue peak ranged from 13 to 19 ms. Times are in ms.
Every history check that completed found no violation. The rig changed between the tables, so compare only within a pair.

## The start: b8e272fe and Aeron Cluster on `hot-steps.yaml`

| System | Steal | Ack p50, p99 at step 1 | At 2 | At 3 | At 4 | At 5 | At 6 | At 8 |
|---|---|---|---|---|---|---|---|---|
| orderbus, TLS | 0.41 | 3.2, 11.6 | 4.2, 12.0 | 8.7, 19.6 | 219, 437 | Rejects | Rejects | Rejects |
| orderbus, no TLS; its final read was cut off | 0.01 | 2.3, 3.4 | 2.6, 5.1 | 2.8, 6.2 | 3.6, 9.4 | 4.7, 10.2 | 5.6, 25.7 | Rejects |
| Aeron Cluster, synced, no TLS | 2.19 | 3.2, 5.4 | 3.5, 7.3 | 3.7, 8.5 | 4.0, 8.5 | 4.4, 11.2 | 12.0, 34.1 | 68, 136 |

TLS on the owner's loop halved the rate that one stream sustains. Without TLS, both systems pass step 4, and Aeron did so on a contended host.

## Pairs

| Workload | Build | Steal | Rejected | Ack p50, p99 | Read p99 |
|---|---|---|---|---|---|
| Venue peak, 25 s | b8e272fe | 0.06 | 0 | 6.5, 19.2 | 17.0 |
| | With a prototype of forwarding by the local target | 0.02 | 0 | 5.5, 13.7 | 14.1 |
| Twice the peak, 15 s | d6c2791e without forwarding | 0.01 | 156,927 | 17.2, 440 | 934 |
| | With it | 0.05 | 10,940 | 19.7, 145 | 11,543 |
| Twice the peak, 15 s | 7d76b69f | 0.20 | 68,538 | 27.3, 262 | 11,461 |
| | With the relay of batch headers | 0.01 | 0 | 18.2, 93 | 7,864 |
| A broker's loss, 18 s | 7d76b69f | 0.01 | 0 | 6.0, 61.5 | 85 |
| | With the relay of batch headers | 0.02 | 0 | 6.7, 42.2 | 95 |
| 512 busy streams, 15 s | 31aee493 | 0.01 | 0 | 20.8, 134 | 134 |
| | 2ac7b372, with fewer frames | 0.01 | 0 | 11.6, 73.7 | 71 |

In the last pair, the generator's own delay had a p99 of 114 and 54 ms, so it times the clients and not the servers.

## Single runs

| Workload | Build | Steal | Result |
|---|---|---|---|
| `peak-broker-loss` | b8e272fe | 0.45 | No rejection. Ack p99 81, and a stall of 195. |
| `peak-zone-loss` | b8e272fe with counters | 0.07 | Only the isolated zone's orders were rejected. The windows' p99 was 28, 14 and 23. |
| `peak-overload` | daa43412 | 2.2 | 1.98 million orders/s committed in the overload, and none unknown. Afterwards ack p99 72, and read p99 10,887. |
| `instruments` | A build shortly before e45384bf | 0.35 | **Collapse before the fault:** 657 of 19 million orders committed. The brokers' collectors used 4.1 cores, and the clients' loops waited for 18. |

## Lost runs

Five runs met 7 to 14 cores of steal time, and show only that: three of venue peak, which rejected 0.7 to 13 million orders, `peak-maintenance` and `peak-overload`. They include old and new builds, so neither tolerates such a host.
Three seconds of full load before a run detect some of these hosts, but contention also begins during a run.
