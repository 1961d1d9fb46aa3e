# One scheduler for background work

**Problem.** Five mechanisms limited a broker's background work: `WorkPacer`, `Permits`, `BackgroundQueue`, `ReadAheadBudget`, and a cursor's budget for
fetched entries. None bounded offload's rate. It read as fast as the targets answered, and got more of the loop the busier the loop was. The
drain after an object store outage rejected orders.

**Choice.** One token bucket in bytes, weighted fair queueing among classes, and a rate with a minimum and a surplus; `docs/flow-control.md` has the values.

| Option | Verdict |
|---|---|
| Strict priorities | Not built. A drain of minutes would starve readers and repair. |
| A fixed limit on the delay | Not built. The usual delay differs severalfold between rigs, so the limit is relative to a baseline. |
| The latency of acknowledgements as the signal | Not built. An owner without local producers has none, and it includes other brokers' stalls. A probe passes this broker's loop, its links and the disks. |
| Tokens for searches and for reads from the tail cache | Not built. They follow a failover, when the takeovers' charges have emptied the bucket, and producers and matchers wait for them. |
| Pacing the reads that a target serves | Not built. The brokers' probes already include the target's delay, and two regulators would act on one flow. |
| Pacing the spill of a WAL file | Not built. It must match the append rate, or the WAL fills. It is only charged. |

## Measurements

`BackgroundWorkTest`, in the simulation with one seed. Each byte that a server sends or receives takes 3 ns of its loop, a stream has 20 MB/s, and the
backlog is that of an outage of 8 s. Latencies are of the appends until the backlog has ended.

| Version | Drain: ack p99, max, ms | Its duration, s | Replay through the owner: ack p99, max, ms | Its duration, s |
|---|---|---|---|---|
| Before (`f43ca8c`) | 18.5, 27.1 | 2.6 | 4.5, 6.5 | 1.3 |
| The scheduler, while a cursor behind the cache saved up its budget | 3.8, 5.2 | 2.6 | 9.8, 16.7 | 1.3 |
| Bursts of 512 KiB | 3.9, 5.9 | 2.6 | 7.9, 9.6 | 1.3 |
| **Bursts of 128 KiB** | 3.8, 5.2 | 2.6 | 4.3, 5.4 | 1.3 |
| The same, without the feedback from the delay | 3.8, 5.2 | 2.6 | 4.3, 5.4 | 1.3 |

**A wrong guess.** I expected the feedback to do the work, so that bursts could be large. Ten samples a second are too slow for the loop's own queue. The gain here is
from the initial rate and the bound on each iteration; the delay never reached its limit. The feedback remains for what the loop cannot see, such as links, disks
and shared cores. Only `BackgroundSchedulerTest` shows it.
