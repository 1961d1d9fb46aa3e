# A broker whose packets are late

**Problem.** With 150 ms added to all that the hot owner sends at the venue's peak, its stream moved after 2.7 s, and most of its orders were rejected until then: 280,000 in one contended run.
A connection carries one window in each round trip, which is about 27 MB/s here, against 90 MB/s of load. The heartbeats pass, because the first gap of 175 ms is below the failure timeout.

Three things refused orders. The controllers waited 2 s after the broker had reported the fault. The client took the trickle of acknowledgements for an overload after about 0.4 s.
And after the move, the late broker remained the follower of its zone, so a third of the producers stayed slow.

## Changes

Simulated with `PeakCluster`. Cells are the writes that were refused or unknown, of 31,000 at the peak or 40,000 at 1.3 times the peak, and each row adds a change.

| Change | The owner is late | A follower is late | The owner's zone is late; the other zones' writes |
|---|---|---|---|
| None | 5,584; moved after 2.5 s | Not run | 4,676 |
| A drain, when the broker's commit rate has fallen | 154 to 207; 0.55 s | 32 to 74; never drained | |
| Also when another broker sends as much; repeated stalls are no queueing delay | **0** | **0** | |
| A grace period of 200 ms for any late route | 0; 0.62 s | 0 | 0, or 174 if that zone had the controllers' leader |
| A late leader transfers at 150 ms, not 200 | | | **0** |

Without the client's change, the final build refuses 310 writes for the owner, and 114 for the zone. Delays of 60, 80, 110 and 180 ms, and a delay of the broker's input, also refused none in a build before the last two rows.
At 30 ms, the window carries the load, and nothing moves.

On real processes with TLS, in one quiet run before the last two rows, no order was rejected, the longest stall was 626 ms, and latency was normal after 1 s.
One run of `peak-single-faults.yaml`, with all rows and 18 cores of run-queue wait, rejected **16** of 67 million orders, all at this fault, and stalled for 758 ms. They were of one small producer that
only used the late broker as a follower, and kept 47% of its rate. It left 0.9 s after the fault: the notice of the new route and the lookup each take the delay once. Its other seven faults rejected none.

## What failed

| Attempt | Result |
|---|---|
| The client counts every wait of over 50 ms as a stall, up to 750 ms | 1,058 unknown writes in `OverloadTest` when a disk loses half its speed, and 240 in `PeakFailureTest` when all servers are slow. There, a limit saves the accepted writes. |
| The same, but only if no queueing delay came first | The slow servers pass, but the slow disk does not: its first wait is also sudden. Hence the bound of 40% on the rate. |
| The final rule, whatever began the delay | A client of 0.3.0's wire version at 50 times its quota had more writes rejected than refused (`QuotaTest`). So a delay that begins with a dropped batch does not count. |
| No repeated stall after any dropped batch, or in a long suspension | 198 refusals: a late owner's followers drop batches too, but later. |
| A drain if the route to any one broker is late | It drained a follower that only got its entries late, and `ReaderBrokerChoiceTest` lost its diagnosis. |
| A pending round trip counts as late | A cut looked like a late route, and `PartitionTest` found its owner drained. |
| One completed round trip counts | `SharedCoresTest` changed the owner: a descheduled process makes one long sample. |
| Two samples, and the short grace period whenever the last heartbeat reports them | A needless move in 1 of 12 seeds of that scenario, against 0 before. With 200 ms of uninterrupted reports, 0 of 16. That costs 75 ms. |
| A drain whenever the route to the local target is late too | It drained an owner whose links to clients and brokers were fine. |

**Not built.** A late follower could suspend its sessions by itself. That needs no controller, but its clients would return every second, and one that reaches no other broker would stop.

**The cost.** A lasting, sudden loss of over 60% of the capacity now makes the client accept writes for up to 750 ms longer. Some writes timed out in that case before, too.

## A paused owner

An earlier run had rejected 27,000 orders when the hot owner was paused. That did not recur in two runs of 5a7a8a68, which stalled for 304 and 298 ms, or in the simulation.
In a trace, the controllers assigned the stream 220 ms after the pause, the new owner served 35 ms later, and the backlog took 25 ms more.

## The drain's duration

Seed 10 of the mixed-version simulation drained a broker 0.2 s before its fault healed, and the status was still degraded 28 s later. The first drain for late routes now lasts 10 s instead of 30.
Ending it when the routes are prompt again was rejected on paper: an idle broker does not report a delay of 70 ms, so it would return with the fault.

## The margin of admission when all servers are slow

The changed traces made `PeakFailureTest` fail with all servers four times slower: 64 writes were unknown. Reverting each change of this entry left the counts equal, and 3 of 5 seeds failed.
Only the hottest stream's producer was affected. It judges its backlog by its commit rate, which is still far above its fair share, and falls to that share once the others queue too. So its limit starts about 0.4 s too late.

| The backlog's 0.9 s are counted at | Failing seeds of 1, 3 and 6; longest latency | `refusesNoLargeProducerWhileAllSyncsAreSlow` |
|---|---|---|
| The higher of the commit rate and the share, as now | 3; 1,719 ms | Passes |
| The same, with 0.68 s | 1, and seed 4 newly; 1,511 ms | Not run |
| The share | 0; 1,109 ms | Fails with 2,512 refusals: slow syncs make the share noisy |
| As now, but at most twice the share | 0; 1,262 ms | Passes |

The last row is one line in `AdmissionControl.isOverload`, and looks right. **It is not in the product:** those seeds were chosen because they failed, and no time was left for the other tests.
These runs precede the simulation's limit on the time of one read, with which the test passes unchanged.
