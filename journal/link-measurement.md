# One measurement of each link

**Problem.** Three tests sent padding: a broker's test of its own path (`PathMonitor`), another broker's test for comparison (`PathComparison`), and a follower's test of the owner and of a
reference (`PeerComparison`). `ThroughputProbe` and `PeerProbe` implemented one algorithm twice. The tests disturbed each other and the load:

- A follower's padding [displaced the appends](bugs/peer-test-displaces-appends.md) on the link that was already full.
- [Old failures](bugs/failed-path-tests-delay-handover.md) blocked a handover.
- Backpressure emptied the queue that a comparison watched, so a congestion was prolonged artificially.
- With two brokers, a slow inbound link was never judged.

The cause was that no node knew what a link carried. A ping's round trip cannot tell a backlog of appends from one of the entries that return, and the rates came from counters on the append path.

## Design

`LinkMeter` puts four numbers in the keepalives. A broker judges both of its paths with one `PathComparison`, and one `LinkProbe` sends all padding. The [manual](../docs/peer-health.md#link-measurement) has the rules.

| Choice | Alternative | Why not |
|---|---|---|
| A report in each keepalive interval | An answer to each 64 KiB | It is a cost for each byte: 500 pings a second on one follower's link at the peak, by calculation. |
| | Pings alone | One large frame hides all progress, and a round trip has no direction. |
| The queueing delay is the transit time above its minimum, which the round trip bounds | A minimum that expires | A standing queue becomes the new minimum. The old window had that flaw. |
| A pending delay counts reports | It counts time | A pause of the own process, or standby, would look like a late link. |
| The late broker runs the comparison | The controllers order each test, as the design review proposed | Not built. The owner already has both measurements, and the result must stay in the broker to survive a change of leader. The controllers would need the links in heartbeats, and a state for each test. |
| The other broker tests itself as a replacement | A follower compares the owner with a third broker | That needs three brokers, and padding on the full link. |
| The result stays until the own test passes | It ends with the congestion | That needed the artificial prolongation, and a second test at the hottest stream's rate after the handover. |

**Not removed.** An idle link shows no capacity, so one probe remains. The padded ping between brokers remains, because only a packet of the full size finds a wrong MTU. The weaker evidence that prolongs a congestion
remains for connections that time out again and again. Targets are still judged by synced probes.

## New decisions beside the old

One build ran both, with only the old one acting, in the 74 cases of the nine simulation classes on links. Each cell counts cases.

| Decision | Both | Only old | Only new | The new one comes |
|---|---|---|---|---|
| The send path is congested | 27 | 0 | 0 | 0 to 0.1 s sooner |
| It is outperformed | 16 | 0 | 1 | 0.2 to 0.9 s sooner; once 1.6 s later |
| The owner's receive path is slow | 11 | 0 | 1 | From 0.2 s sooner to 0.2 s later |
| One follower's link is slow, which moves nothing | 0 | 4 | 0 | |

The new decision on the receive path is the case with two brokers. The one on the send path was a handover that the old rule of 1.5 MB/s made without a test. No case that must keep its owner had a decision.
The last row showed that the operator would lose a diagnosis, so the owner now reports such a link.

**A wrong guess.** The test after a lost comparison first used twice the rate at the comparison's end. Backpressure had lowered that rate, so a throttled broker passed, and got its stream back. The higher of the rates at the start and the end was the first fix.

**A second one.** Two links that shared a throttled uplink fell behind together. When the first probe failed, the second got all the capacity, stayed just within its limit, and passed for the quorum.
`ThrottledZoneTest.returnsNoStreamUntilUplinkCarriesTheLoad` showed that. A probe must now end at most 200 ms behind. With that alone, 1 of 4 seeds still failed, so an outperformed broker must also pass at the other broker's rate. The runs below precede both changes.

## Real processes

One stream of 2.4 MB/s ran in network namespaces, and nftables policed each link for 10 s. Each cell is one run on a contended machine: the changes of owner, and the longest stall of any zone.

| Policed | Expected | Before | After |
|---|---|---|---|
| One follower to the owner, 500 kB/s | 0 | 0; 442 ms | 0; 307 ms |
| Both followers to the owner, 500 kB/s | 1 | 1; 666 ms | 1; 426 ms |
| The uplink of the owner's zone, 2.5 MB/s | 1 | 1; 860 ms | 1; 1,844 ms |
| The uplinks of all zones, 2.5 MB/s | 0 | **1**; 1,977 ms | **1**; 3,007 ms |

Both builds moved the stream once without need. The probable cause is that this policer lets an idle link send a second's worth at once, so the other broker passes a test of 1 s. For the same reason, the owner of the second row passed its own test while it was still
policed, which the old test at a higher rate did not. Its hold-down then still keeps streams away for 30 s. A longer test would delay every handover.

## Latency on a hot owner's route

A model tester added 150 ms to all that the hot owner sends at the venue's peak. Its stream moved after 4.1 s in one run, and not within 6 s in a contended one.

**Cause.** Both rules compared rates. The delayed owner still delivered over half as much as its peers, probably because the new rate also counts copies and retransmissions. And a loaded broker rarely passes a test at three times such a rate.

**Fix.** The connections for reads carry no entries. If they are late too, while the loop is prompt and the ordered rate has fallen by a quarter, the route is the cause. The owner then reports itself as outperformed without any padding.
The fall excludes a surge that fills a shared queue. If all links are throttled behind such queues, one needless handover is possible.

| One run each, with TLS, emulated syncs and 45 cores of run-queue wait | Handover after | Rejected in the whole run |
|---|---|---|
| Before the links were measured, 1573fadb | 3.6 s | 597,871 |
| With the fix | 2.7 s | 410,107 |

Both runs also rejected orders before the fault. The remaining 2 s are the controllers' grace period. `HandoverTimeTest.handsOverWhenAddedLatencyLimitsOwnerThatNoBrokerCanOutperform` fails without the fix.

## Counts

| | Before | After |
|---|---|---|
| Tests with padding; classes that send it | 3; 2 | 1; 1 |
| Measurements of a link: pings to a target, pings after 64 KiB, minimum round trip, synced bytes, forwarded bytes, peak stream rate | 6 | 1 |
| Delays until a comparison; probe durations; probe lags; backoffs; age of the minimum | 2; 2; 2; 3; 1 | 1; 1; 2; 2; none |
| Rows of the timer table | 3 | 2 |
| Counters on the append path | 4: for each sync notice, acknowledged batch, forwarded message and copied entry | 1: for each socket read |
| Lines of the product | 1,201 removed | About 1,180 added |

## Tests that flipped

The changed packets shifted every simulated run, and four marginal tests failed. Each was run with further seeds on both builds.

| Test | Failing seeds before; after the shift | Weakness | Fix | Failing seeds then |
|---|---|---|---|---|
| `ThrottledBrokerTest`, 139 of 141 writes | Not counted | A producer returned to a throttled follower after 2.5 s, and lost 2 s of writes again. | A write timeout ranks the broker last for 10 s. | |
| `PeakFailureTest`, all servers slow | 2 of 8; 1 of 8 | A saturated owner gave up forwarding, because its entries waited before the forwarder. Three copies and their retransmission made an iteration of 230 ms, and the broker was declared down. | A saturated broker gets 1.5 failure timeouts. | 1 of 8, from a backlog of 1.55 s. That margin of admission remains. |
| `LoadIsolationTest`, 18.8 of 16.8 MB | 7 of 8; 7 of 8 | An upload's chunks were a quarter empty with entries of 32 KiB, and 12 ranges were read ahead. | A large entry gets its own chunk (3 of 8 with an equivalent change), and 9 ranges are read ahead. | 0 of 8 |
| `BacklogReadTest`, the watermark's lag | 3 of 8; 4 of 8 | A request that had failed waited out its delay after the bucket was accepted. Offload also lost its rate while it waited for a request. | The acceptance ends the delays (1 of 8 by itself), and the rate is saved for 400 ms, not 100. With 300, the test's own seed still had a lag of 0.91 s. | 0 of 8 |

**Tried and removed.** The commit "Keep forwarding while entries wait before the forwarder" kept the route instead, and "Give up a late forwarding route again" removes that. The longest iteration fell to 165 ms, and the owners sent
a tenth less. But the saturated forwarder was then the limit, and 3 of 8 seeds had unknown writes.
