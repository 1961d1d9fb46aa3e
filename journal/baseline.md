# The baseline

The tag `baseline` is `07812b19850f33d484a31b0343506f56f72bd6f2`: the first commit at which `./scripts/test` passed on a
fresh clone with all the real-process fault tests (14 min 21 s on 32 cores). Later versions are measured against it.

It already has zone-local commit. `25ea610`, the commit before that, was meant to be the baseline, but failed an overload
test. To measure zone-local commit by itself, compare `25ea610` with `c20534c`.

| `hot-stream.yaml`, full rate | Ack p50 | p99 | p99.99 | Read p99 | Floor p50 | Steal time |
|---|---|---|---|---|---|---|
| `baseline`, 120 s, objects on the WALs' disk | 5.18 ms | 40.2 ms | 81.5 ms | 70.0 ms | 2.36 ms | 233 s |
| `807c877`, 120 s, objects in memory | 3.76 ms | 25.8 ms | 60.6 ms | 57.3 ms | 2.07 ms | 180 s |
| `807c877`, 15 s, objects in memory, median of 3 on a quiet host | 2.81 ms | 7.0 ms | 12.9 ms | 7.1 ms | 1.78 ms | 3 to 11 s |

`807c877` differs from the baseline by one threshold in the client's backpressure. Both 120 s runs committed all
24,003,819 orders with no safety violation and no change of owner, on about 5 server cores, and both missed the file's
latency limits. A compiler ran beside part of each. Whether the longer duration adds to the tail, apart from the contended
host, is not known. So compare with the baseline only in alternating runs.

`smoke.yaml` passes on 32 cores (`807c877`): ack p50 3.35 ms, and a stall of 215 ms when the owner is killed. On 2 cores,
while the other 30 ran an audit, the baseline had no safety violation and met the stall limit (3.0 s), but missed the
latency limits and refused 2,129 of 15,000 orders. The demo passed on those 2 cores, in 51 s with a stall of 736 ms.
