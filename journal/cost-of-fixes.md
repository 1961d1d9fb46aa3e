# What the fixes cost on the append path

`hot-stream.yaml` for 15 s without TLS, on an idle machine with 32 cores. 68925da and 62d2a6c ran alternately, three times each.
Every run passed, with no rejection and no change of owner. The figures are for all fixes together, not for each.

| | Ack p50, ms | p99, ms | p99.99, ms | Server cores |
|---|---|---|---|---|
| 68925da | 2.18, 2.09, 2.15 | 5.14, 5.29, 5.23 | 10.0, 9.5, 8.3 | 7.41, 7.42, 7.44 |
| 62d2a6c | 2.17, 2.14, 2.19 | 5.46, 4.91, 5.60 | 11.9, 8.9, 32.2 | 7.47, 7.48, 7.50 |

The median p99 is 4% higher, with overlapping ranges, and the servers use under 1% more CPU time. In the run with 32.2 ms, the
machine's CPUs waited 7.6 s for the host, against 1.0 to 4.0 s in the others. Venue peak and TLS were not measured.

The same comparison for cd00458, which adds the client's separate connections and a standby thread ([since undone](bugs/blocked-listener-hangs-client.md)):

| | Ack p50, ms | p99, ms | p99.99, ms | Server cores |
|---|---|---|---|---|
| 68925da | 2.21, 2.15, 2.21 | 5.40, 5.29, 5.44 | 9.2, 9.3, 8.8 | 7.44, 7.43, 7.46 |
| cd00458 | 2.21, 2.24, 2.22 | 5.46, 5.68, 5.53 | 16.7, 10.3, 13.7 | 7.61, 7.65, 7.63 |

The median p99 is 2.5% higher, the median p99.99 48% higher, and the servers use 2.5% more CPU time. All three are outside the range of 68925da.
Every run passed, and steal time was at most 0.24 cores. Which fix costs the p99.99 was not isolated.

The same comparison for 2a923a0, which has no standby thread, and adds the fair share, the path tests and the checkpoint's watermark:

| | Ack p50, ms | p99, ms | p99.99, ms | Server cores | Steal, cores |
|---|---|---|---|---|---|
| 68925da | 2.13, 2.18, 2.14 | 5.06, 5.69, 5.19 | 9.2, 8.8, 8.5 | 7.43, 7.47, 7.45 | 0.15, 0.14, 0.08 |
| 2a923a0 | 2.46, 2.16, 2.11 | 6.72, 5.25, 5.04 | 14.6, 9.3, 8.2 | 7.45, 7.65, 7.66 | 1.33, 0.07, 0.02 |

The median p99 is 1% higher, within the range of 68925da, and the servers use 3% more CPU time. The first run of 2a923a0 was not quiet. Every run passed.

The same comparison for b0910ba, which adds the watermark markers and the limits of the targets' reads:

| | Ack p50, ms | p99, ms | p99.99, ms | Server cores | Steal, cores |
|---|---|---|---|---|---|
| 68925da | 2.26, 2.15, 2.46 | 5.91, 5.14, 5.55 | 10.7, 8.4, 9.3 | 7.41, 7.41, 7.11 | 0.41, 0.04, 0.04 |
| b0910ba | 2.17, 2.03, 2.52 | 4.98, 5.06, 6.10 | 9.0, 8.3, 13.8 | 7.71, 7.59, 7.16 | 0.04, 0.01, 0.03 |

The latencies' ranges overlap, and the servers' median CPU time is 2% higher. Every run passed.

## The fixes after 0.5.0

These touch the append path: the lease on the rights reads the clock for each client message and delivery, each client's buffers are counted, a target's messages are counted, and Netty is 4.2.22.
`scripts/scorecard venue-peak` ran 030f559d and 5cce8b66 alternately on another virtual machine of 32 cores, with TLS and emulated syncs. Each build had its own rig. Times are in ms.

| Build | Steal, cores | Rejected | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores | Limits met, of 13 |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.05 | 0 | 5.0 | 17.8 | 27.4 | 322 | 13.4 | 1 |
| 5cce8b66 | 0.12 | 0 | 5.1 | 12.6 | 15.1 | 63 | 13.4 | 2 |
| 0.5.0 | 1.57 | 0 | 7.3 | 34.2 | 37.4 | 111 | 13.9 | 1 |
| 5cce8b66 | 1.26 | 0 | 7.5 | 33.7 | 38.5 | 138 | 14.2 | 1 |
| 0.5.0 | 1.88 | 0 | 6.0 | 83.6 | 109 | 266 | 13.1 | 1 |
| 5cce8b66 | 1.25 | 0 | 5.8 | 45.9 | 54.4 | 198 | 13.5 | 1 |

Every history passed, and no write was unknown. Only the first pair was quiet, and neither build met the p99 of 10 ms in it. The ranges overlap, so the runs show no gain and no cost in latency.
The servers used 0 to 0.4 cores more in each pair. No fix was timed by itself.
