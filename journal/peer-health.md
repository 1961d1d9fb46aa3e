# Peer health

**Problem.** Each detector compared one delay with a fixed limit, so congestion looked like a failure, and every remedy added load. A slow probe
started a hold-down, which made an idle target of the same zone look better. A slow ping made a target unreachable, so a full link
changed the owner. And a broker whose path carried only small packets looked healthy, so balancing gave it streams again.

All figures are from the simulation, with one seed. *Before* is `5af3ae9`, and *after* is `f43ca8c`.

| Test | Before | After |
|---|---|---|
| `CongestionTest`: twice the disks' throughput for 8 s, with a second target in each zone | At least nine rolls are started | No roll is proposed |
| The disks of all members stall for over 1 s | A roll to the other three targets | None |
| Twice the connections' throughput | Two relay fallbacks | None while the overload lasts |
| `SlowNodeTest`: the owner's packets to the targets take 200 ms | It still owns a stream after 4 s | Handover after 2.3 s |
| Its large packets are dropped | The same | Handover within 4 s, and no stream in the next 150 s |
| A restarted broker has that fault | It gets a stream | It gets none until the fault ends |

## Targets

Reachability no longer depends on latency. A slow target is held down only if the other members are not congested.

| Compare a slow member with | Verdict |
|---|---|
| Any other target | The old behavior. An idle target is always faster. |
| One other member | Not built. A full link to the other zones would blame both remote members. |
| **All other members** | They get the same entries. The cost: two slow members of three both stay, even with substitutes. |

A member counts as congested for 1 s after its last late probe. With syncs of 450 ms, two disks that recover 400 ms apart can differ by 850 ms.

## Brokers

A full link and a bad link both have slow pings. They differ in what they carry, and only the controllers see the other brokers. So heartbeats
have the ping's verdict and the bytes sent, and the comparison that existed for uploads now serves both duties.

| Measure of load | Verdict |
|---|---|
| Ordered bytes | Not built. A follower whose link is full of forwarded appends or replays would look idle and slow. |
| Committed bytes of all streams | Not built. A broker with a bad uplink still follows at the full rate. |
| **Bytes that have left the send queues** | Counted after the socket's write, since a path that drops large packets queues the same tail again and again. |

A peer must send twice as much. With a smaller margin, the first broker to reach a common limit would push its streams onto peers that are just below it.

**Two wrong guesses** kept the owner whose large packets were dropped. Its connections time out every 400 ms, and the first probe of each new one passes, so
congestion must outlast that gap. And between two connections it reaches no target, which had removed it from the comparison and restarted its grace period.

| Proof that a broker carries a stream | Verdict |
|---|---|
| A hold-down, and then a stream | The old behavior. Each trial stalls producers. |
| Periodic padding from every idle broker | Not built. It is paid traffic between zones, for a rare fault. |
| One large ping | Not built. A shaper's burst passes it, and TCP's slow start on a long path fails it. |
| **Paced padding for 1 s, at a start and after a loss of all streams with a bad path** | A broker that was `DOWN` is not tested: that would add a hot stream's traffic to every heal. |

The broker keeps the result, so it survives a change of the controllers' leader. Padding is cheaper than orders, so a broker with a slow processor can pass.
Its doubling hold-down then bounds the trials.

## Relays

The limits on a relay now grow with the owner's commit delay, which `Commit` carries, and its timeout counts from its last entry. I first sent the delay of the owner's
probes. A probe every 100 ms reported the overload too late: both followers left within 0.2 s of its start. The age of the oldest uncommitted entry is known at each tick.

On real processes, a saturated follower still took a second copy from the owners, for 5 to 10% of its loop. It reads the short queues of notices before the relay's long one.
So the permitted lateness also grows with its own loop's delay, and a gap no longer starts a hold-down. The simulation reads all input at once, and cannot show this.

## Counts

For the code of this entry and of the [scheduler](background-scheduler.md), from `3dceff3`, counted by hand.

| | Before | After |
|---|---|---|
| Regulators of a broker's background work | 5 | 1 |
| Rules that judge a target by its delay | 5: probe, ping, progress, lag, saturation | 2: outlier, no progress |
| Doubling delays written by hand, outside the client | 11 | 1 |
| Proposal retries | 7 | 1 |
| The fence quorum rule | 3 | 1 |

Thirteen time constants are gone, five of them copies of one request timeout. Ten are new, six of them for slow brokers, saturation and the scheduler's baseline and tolerance.
So that count fell by only three, and the scheduler's weights and sizes are more constants than it replaced.

## A bug that this found

An accepted loss now completed within 4 s of the client's last lookup in `AcceptedLossTest`. The client opened a producer with its cached route, whose generation had ended, and
the first write was rejected. An open now looks up the stream, as that of a reader does.
