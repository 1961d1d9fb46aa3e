# Stalls after a failover or a heal

**Problem.** In `broker-kill.yaml` at half rate the takeover ended after 64 to 200 ms, yet some producers stalled for
2 s. In `zone-cut.yaml` the heal caused 200 false changes of owner. The simulation showed neither, because computation
and reads take almost no time there. Each figure is from one run, on hosts with varying contention.

| Cause | How it showed | Change |
|---|---|---|
| A replay of acknowledgements stopped at the end that it saw at its start, and then searched again. A producer that kept writing through another broker was always ahead. | The latency fell by 250 ms every 250 ms: all were released at once. | The replay continues to the log's end. |
| A session was ready during its replay, so the client left a broker that could acknowledge. | The same. | It is ready afterwards. |
| A search began 1,024 records back, and each fetch ran to the commit index. For a slow stream that is much of the shared WAL. | Found by reading. | It begins 64 back, and the first fetch ends at the cache. |
| A cold read counted as unavailable, so after 100 ms a client asked every broker, and each downloaded the same objects. | Iterations of 100 to 200 ms in the brokers of the zones that were never cut. | A broker says that it is reading objects, and the client waits 600 ms. |
| Credit and commits ran a catch-up step outside the background budget, and that budget counted the steps' own socket writes as other work. | Stack samples in `writev`. | All catch-up steps are background work, with a quarter of the other work's time. |
| A target read was 256 KiB for each round trip, below a hot stream's rate. | Read p99 of 6 s. | It grows to 1 MiB. |

**A wrong turn.** The client first waited for any search, also one on targets. That kept it from the warm broker of
another zone, and the stall stayed at 1.9 s. Waiting only for the object store brought it to 1.0 s.

| Workload | Before | After |
|---|---|---|
| `broker-kill.yaml` at 0.35, longest stall | 1,955 ms (after the first two changes) | 999 ms |
| `heal-flapping.yaml`, stall from 20 s | 2,000 ms at full rate; 1,511 ms at 0.8 | 262 ms at full rate |
| `zone-cut.yaml`, changes of owner (16 are needed) | 227 at 0.5 | 16 at 0.35 |

One more run of `zone-cut.yaml` still had two false suspicions at the heal. A safepoint log of a shorter run showed a
broker that took 165 ms to reach a safepoint during cold reads. The probable cause is heap growth: downloads were garbage
at up to 1 GB/s, and a new 32 MiB page takes that long to touch here. Downloads now use pooled arrays. The failure timeout
was left fixed.

**Cold code.** A first takeover ran cold code: 50 to 100 ms, and then the owner's append path is interpreted. On the hot
stream a kill stalled for 352 ms, a pause for 441 ms and a graceful stop for 160 ms. [failover-time.md](failover-time.md) continues from here.

## A full target flapped

One of 100,000 seeds (14823) stalled with every target at its spill limit. A target left the ensemble when it was full,
returned as soon as one file was free, and the copy of the tail filled it again: eight rolls in 0.8 s. A full target now
gets the same hold-down as a slow one. A model's review noted that this helps only while two other targets are healthy: when all
are held down, they tie, and the flapping can recur. So the seed may pass only because its trace changed.

## A process test failed in CI

`OffloadIT` reported an infinite stall: the last orders of a producer met backpressure. Four such tests at once used 26 of
32 cores, and with four copies here, 600 to 2,300 orders were refused in each run, beside false failovers. The causes above
and the second fit in [overload.md](overload.md) address the product's part. I also ran three tests at once instead
of four. The [review](test-changes-review.md) judged that less strict, so it is reverted.
With the fixes, four copies at once refused no order, had only the six changes of owner that the kills require, and
stalled for 301 to 503 ms instead of 788 to 1,280 ms.

## The heal of `zone-cut.yaml`

At 0.35, four whole runs missed the 1 s limit after the heal: 1.4, 1.9, 2.4 and 1.8 s, the last with pooled downloads. A trace
showed that when a cold search exceeded its 600 ms, the client asked all other brokers at once, and each began to follow
the hot stream. It now adds one at a time. The next two runs stalled for 316 and 929 ms in that window, so the margin is small.

At 0.5, which the disk carries, one contended run of each file still missed the 1 s limit: `zone-cut.yaml` with 2.2 s after the
heal, and `broker-kill.yaml` with 1.5 s and one false suspicion. The next section has the causes.

## The misses at half rate

Two temporary probes found these: a thread that printed the loop's stack whenever an iteration took over 20 ms, and a log
of each producer's changes of broker. I had blamed the contended host; it only made them more frequent.

| Cause | How it showed | Change |
|---|---|---|
| The background budget was a quarter of the other work, and that work included the socket writes of the last steps. So catch-up deliveries ran at their limit of 16 steps, or 4 MiB, per iteration. A connection is read once per iteration, for 256 KiB, which was then less than the hot stream's rate. | A follower in the healed zone was ready, and 2 s behind. Its producers left it, and searched the object store for their acknowledgements. | One delivery step per iteration. A cursor that is behind may also read twice what its stream commits. |
| Reads from a target shared the connection with its relay and its probes. | "Slow to sync a probe" from an idle disk. | A second connection. |
| At a heal, a client's links came back before its zone's brokers were ready. | The hot stream's owner, in another zone, downloaded objects for them. | A broker that has just reconnected is no fallback for 600 ms. |
| A client's buffer pool allocated and freed 4 MiB chunks as its backlog varied. Each cost 25 ms, which made the next backlog. | Ack p99 of 100 to 260 ms for half a second, several times a minute, without a fault. | Clients reserve 16 MiB, and targets 32 MiB. |
| Balancing gave streams to brokers that did not follow them. Such a takeover reads from the last checkpoint, which for a slow stream was up to 5 s, or 450 MB, back in the shared WAL. | Four takeovers exceeded their grace period of 1 s at once. | A checkpoint every 256 entries. Objects keep their size. |

**A wrong turn.** The first budget for a cursor that is behind only kept its lag from growing, measured at each background
step. Every wait for credit or a fetch then raised the accepted lag, and read p99 grew by 0.4 s each second.

| Rate factor 0.5, one run each | Before | After |
|---|---|---|
| Zone cut for 30 s, stall after the heal | 1,737 ms | 449 ms, with the first, second and fourth change |
| `zone-cut.yaml`, stall from 69 s | 1,391 ms (276 s of steal time) | 468 ms (116 s) |
| `broker-kill.yaml`, stall from 20 to 44 s | 2,472 ms (62 s), with all but the last change | 657 ms (260 s) |

The first four changes were not measured one at a time.

**Twice the stream's rate was too much for one broker.** In `heal-flapping.yaml`, one broker serves a whole zone, and all its
readers catch up at once. It fell behind the hot stream twice, and stalled for 1,937 ms. Fetched entries now wait for background
steps while an iteration takes over 1.2 ms. The next run had no such stall, but one of 1,124 ms when the clients moved to a cold
broker, whose iterations took 20 ms. At 256 KiB per iteration, that is 13 MB/s. A connection is now read for up to 1 MiB.

One run of `broker-kill.yaml` between these changes had a false suspicion 0.3 s after the kill, and a stall of 1,025 ms in a 1 s
window. Its cause is unknown. One candidate is a new 32 MiB chunk of the broker's pool, which took about 100 ms elsewhere.

With all changes, `heal-flapping.yaml` first ran on a starved host (642 s of steal time), and missed with 1,714 ms and 140 changes
of owner. Two later runs, on two machines with 24 and 20 s, stalled for 125 and 182 ms in that window.
