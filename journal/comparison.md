# Every run of the comparison

[performance-of-0.1.0.md](performance-of-0.1.0.md) has the method, the commands and the medians. These are all the runs, in
the order in which they ran; none was repeated or left out. Each section had its own fresh virtual machine.

Latencies are p50, p99 and p99.99 in µs. CPU wait is the total time for which the 32 virtual CPUs waited for the host's
during the run; above 30 s, the host was contended. Every run with a report had no safety violation, error, rejected
order or owner change.

## orderbus and Aeron Cluster, both at `ffd0d34`

| System, rate factor | Ack | Read | Output | Floor | Server cores | CPU wait, s |
|---|---|---|---|---|---|---|
| orderbus, 1 | 2331, 6319, 12391 | 2499, 6483, 12943 | 4783, 10471, 20431 | 1852, 5463, 7481 | 7.36 | 24.2 |
| Aeron, 1 | 4159, 9895, 18367 | 4199, 10551, 19375 | 7459, 16687, 25487 | 1943, 5115, 9569 | 6.88 | 3.6 |
| orderbus, 0.5 | 2201, 5327, 10647 | 2317, 5559, 10063 | 4459, 8983, 13887 | 1870, 5059, 8029 | 7.24 | 14.9 |
| Aeron, 0.5 | 3323, 4403, 8775 | 3221, 4495, 10031 | 5579, 7203, 12415 | 1883, 2575, 3165 | 5.92 | 2.4 |
| orderbus, 1 | 2213, 5583, 12343 | 2345, 5799, 15095 | 4543, 8879, 14879 | 1823, 5291, 7686 | 7.30 | 5.9 |
| Aeron, 1 | 3479, 4847, 12071 | 3435, 4999, 11743 | 5987, 8191, 14767 | 1930, 2949, 5813 | 6.21 | 1.9 |
| orderbus, 0.5 | 1996, 4623, 10271 | 2095, 4907, 10783 | 4027, 7655, 13311 | 1754, 5391, 7951 | 7.34 | 1.6 |
| Aeron, 0.5 | 3291, 4375, 9727 | 3185, 4487, 10271 | 5503, 7167, 14095 | 1846, 2777, 7729 | 5.76 | 0.5 |
| orderbus, 1 | 2237, 5435, 9943 | 2359, 5579, 9815 | 4551, 8487, 12383 | 1808, 4999, 10173 | 7.12 | 1.1 |
| Aeron, 1 | 3429, 4791, 10415 | 3379, 5103, 23327 | 5883, 8471, 16383 | 1893, 2601, 4926 | 6.01 | 1.1 |
| orderbus, 0.5 | 2107, 4995, 10279 | 2203, 5507, 10887 | 4311, 9095, 15439 | 1845, 5375, 7274 | 7.41 | 3.1 |
| Aeron, 0.5 | 3303, 4359, 10719 | 3189, 4391, 11287 | 5511, 6999, 13935 | 1861, 2605, 6407 | 5.96 | 0.7 |

- Aeron's first run missed the workload's read p99 limit of 10 ms. The other runs passed.
- Aeron's p99 is lower than orderbus's in five of the six pairs. The earlier comparison, on the baseline's rig, had 6.9 ms
  for Aeron and 7.0 ms for orderbus at full rate. Aeron's settings are the same, and its p99 is now 4.8 ms.
- The floor's p99 was 5.0 to 5.5 ms in every orderbus run, and 2.6 to 2.9 ms in five of Aeron's six. So the floor's tail
  is not a constant of the machine: orderbus's load raises it. The synced write's p99 was 1.1 to 2.7 ms against 0.9 to
  1.9 ms, too small a difference to explain all of it. An untested guess is that woken threads, the probe's and the delay
  line's included, wait behind polling threads. This is the first thing to profile for p99.
- orderbus uses 7.3 cores at both rates, which is consistent with loops that poll under load.

## `baseline` (`07812b1`) and `ffd0d34`, at full rate

The baseline ran with `--object-store-in-memory`, which is now the default. The delay line differs too (`be9df19`), so
these runs cannot separate the product's gain from the rig's.

| Commit | Ack | Read | Output | Floor | Server cores | CPU wait, s |
|---|---|---|---|---|---|---|
| `baseline` | 3169, 9383, 23327 | 3341, 9535, 23727 | 6215, 15031, 37215 | 1854, 5635, 7551 | 5.07 | 9.3 |
| `ffd0d34` | 2459, 6299, 11327 | 2643, 6655, 10759 | 5123, 10591, 16135 | 1949, 6067, 8532 | 7.39 | 14.1 |
| `baseline` | 2839, 7175, 13423 | 2957, 7219, 15159 | 5575, 11063, 17903 | 1790, 4507, 6952 | 5.04 | 8.0 |
| `ffd0d34` | 2443, 6047, 13887 | 2587, 5955, 13111 | 5015, 9543, 17327 | 1936, 5695, 7256 | 7.28 | 11.8 |
| `baseline` | 3257, 9287, 16831 | 3401, 9679, 17679 | 6423, 16167, 24559 | 1891, 5691, 6912 | 4.99 | 44.9, contended |
| `ffd0d34` | 2253, 5775, 11383 | 2399, 6027, 10887 | 4679, 9031, 15911 | 1867, 3641, 7818 | 7.50 | 3.9 |

All six passed. The gains in the medians are 0.73 ms at p50 and 3.2 ms at p99, against baseline ranges of 0.42 and 2.2 ms.
At p99.99 the difference is 5.4 ms against a range of 9.9 ms, which is no evidence.

## One stream without bursts, at `ffd0d34`

| Rate factor | Ack | Read | Output | Floor | Server cores | CPU wait, s |
|---|---|---|---|---|---|---|
| 1.5 | 3211, 8599, 15495 | 3527, 9135, 14911 | 7031, 15575, 24767 | 2071, 6215, 8428 | 6.84 | 49.4, contended |
| 2 | 3025, 7403, 13519 | 3309, 7851, 12711 | 6647, 13423, 18575 | 1992, 5803, 8077 | 7.00 | 17.8 |
| 2.5 | 3867, 10191, 17071 | 4243, 10895, 16607 | 8727, 20623, 30479 | 2071, 6223, 8362 | 6.63 | 27.4 |
| 3 | 3313, 8199, 13719 | 3671, 8703, 14295 | 7671, 15855, 22879 | 1971, 6167, 11168 | 7.32 | 4.7 |
| 4 | no report | | | | | 3.2 |
| 5 | no report | | | | | 18.5 |

- Factor 2.5 missed the p99 limits and factor 3 passed, on a quieter host. One run each cannot locate the limit.
- The command had a timeout of 80 s, which was too short for factors 4 and 5. At factor 4, the history check started 42 s
  after the traffic ended. At factor 5 it had not started at the timeout. The cause was not examined, so it is unknown
  whether the bus or the rig was saturated.

## orderbus and Aeron Cluster, at `5f4779f` and `042c984`

Latencies here are ack p50, p99 and p99.99 in ms, with the CPU wait in seconds. The host was contended in every run of orderbus at
`5f4779f`, so I repeated the full rate once, and the manual uses that set. orderbus's latency is no better than at `ffd0d34`.

| Commit, rate factor | orderbus | Aeron |
|---|---|---|
| `5f4779f`, 1 | 2.96, 8.52, 19.6 (50) | 4.33, 10.8, 18.5 (3) |
| `5f4779f`, 0.5 | 21.1, 114, 168 (223) | 3.47, 5.06, 17.2 (74) |
| `5f4779f`, 1 | 12.2, 66.2, 131 (165) | 3.65, 5.46, 11.4 (16) |
| `5f4779f`, 0.5 | 3.36, 9.11, 15.7 (160) | 7.17, 16.0, 23.7 (232) |
| `5f4779f`, 1 | 5.92, 14.3, 21.7 (191) | 5.58, 15.3, 32.2 (201) |
| `5f4779f`, 0.5 | 3.65, 14.0, 26.1 (149) | 3.71, 13.4, 20.2 (145) |
| `042c984`, 1 | 3.44, 9.10, 19.4 (81) | 4.42, 11.3, 29.0 (6) |
| `042c984`, 1 | 2.27, 5.91, 12.9 (5) | 3.50, 5.46, 14.8 (5) |
| `042c984`, 1 | 2.22, 5.88, 11.9 (4) | 3.44, 5.00, 12.5 (1) |

Two runs with the compiler, collector, upload and object store threads under `SCHED_IDLE` were contended too (162 and 102 s), and
show nothing. That experiment is still the next one for p99.

## orderbus and Aeron Cluster on Linux 7.3, for 30 s each

The full rate ran at `164e098`, and the others at `e58c3c2` or shortly before, with the same append path. Latencies are p50, p99 and p99.99 in ms.
Aeron is slower on this machine than on the earlier ones with the same settings, and orderbus faster. No change to the append path explains the better ratios.

| Rate factor | orderbus: ack | Floor | CPU wait, s | Aeron: ack | Floor | CPU wait, s |
|---|---|---|---|---|---|---|
| 1 | 2.02, 5.13, 12.29 | 1.95, 2.75, 6.15 | 1 | 4.01, 6.26, 9.63 | 2.13, 2.98, 3.67 | 2 |
| 1 | 2.12, 6.86, 28.78 | 2.00, 2.82, 5.58 | 2 | 4.04, 7.20, 15.17 | 2.18, 3.01, 5.43 | 3 |
| 1 | 2.08, 5.18, 17.66 | 1.99, 2.86, 6.85 | 2 | 4.06, 6.76, 10.12 | 2.17, 3.21, 5.68 | 3 |
| 0.5 | 2.88, 8.08, 17.93 | 2.43, 5.45, 8.85 | 109 | 4.53, 8.97, 13.96 | 2.33, 4.45, 6.61 | 56 |
| 0.5 | 2.60, 7.22, 19.73 | 2.27, 5.51, 7.56 | 82 | 4.74, 9.38, 14.64 | 2.41, 4.36, 6.31 | 68 |
| 0.5 | 2.58, 7.14, 13.05 | 2.31, 4.74, 8.75 | 80 | 4.91, 10.93, 21.23 | 2.47, 5.10, 7.49 | 79 |

With TLS, at the full rate: 2.99, 33.09, 66.62 (25 s of CPU wait) and 2.70, 13.65, 40.58 (6 s).

The comparison at `5d29aa0`, on Linux 6.18 for 15 s each, had medians of 2.38, 5.51 and 12.8 ms for orderbus, and 3.54, 4.97 and 18.3 ms for Aeron.
Two runs with TLS had 3.07, 7.37, 14.7 and 3.08, 7.18, 12.9 there.

## At a272ec4

The runs behind [docs/performance.md](../docs/performance.md), in order, on the rig with separate cores for clients. Each is ack p50/p99/p99.99 in ms, and cores of steal time.

| | First | Second | Third |
|---|---|---|---|
| Venue peak | 5.1/11.6/50.9 (1.2) | 4.1/8.2/32.6 (0.0), passed | 4.3/8.9/55.6 (0.0) |
| Venue peak, e377bc5 | 4.7/33.0/177 (0.0) | 4.6/24.9/100 (0.0) | 4.8/26.8/72 (0.0) |
| Hot stream | 2.1/5.6/23.8 (0.0) | 2.2/5.3/8.8 (0.0) | 2.1/5.2/8.6 (0.0) |
| Hot stream, e377bc5 | 2.0/5.3/8.9 (0.0) | 2.2/5.8/10.1 (0.4) | 2.1/5.7/8.6 (0.0) |
| Hot stream, Aeron Cluster | 3.4/4.7/11.3 (0.0) | 3.5/5.3/16.2 (0.2) | 3.3/5.6/18.2 (0.0) |

The hot stream's p99 equals the floor's, but the floor's is 3.1 ms beside Aeron. So orderbus's own load probably raises it, through the shared disk or the cores, and
that floor is no excuse. Before the clients had only 4 cores, three runs of e377bc5 had a p99 of 4.6 to 5.5 ms on another host.
