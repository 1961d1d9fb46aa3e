# Placement by load

With placement by count, venue peak's three hottest streams went to the first broker of each zone. Those share their followers
and targets, so eight groups rejected 2.3% at 0.4 of the peak; see [separate-machines.md](separate-machines.md).

## Design

| Question | Choice | Not chosen |
|---|---|---|
| What to place | Only the owner. Followers and ensemble still follow from its rank, so a group's streams share connections and syncs, and no metadata is added. | A free choice per stream: each broker would write to every target in small packets, and packets are what these machines lack. Not built. |
| Objective | The sum of the squares of all nodes' loads. The best transfer between two owners then has a closed form, which also covers missing nodes and unequal zones. | Groups first and owners second: two algorithms, and no meaning when a zone has fewer targets than brokers. |
| Rates | A message from each owner to all controllers every 500 ms. | In the heartbeat: controllers pass those on 40 times a second. |
| Stability | A median of five reports, different thresholds to start and stop, and a delay of 30 s after earlier moves. | |
| Headroom | A failover goes to a follower, which already receives the stream. So the loss of a zone changes no group's load. | A capacity setting: none that an operator could state is in the controller's units. |

The owner's factor of 3 is its three copies to the targets. It was not tuned.

## Results

Four groups, venue peak in steps of 10 s, one run. The balancer made 18 moves in the first 10 s of traffic, and none in the next 60.

| Rate factor | Rejected | Ack p50, p99, ms | Before, on eight groups |
|---|---|---|---|
| 0.3 | 0 | 19, 64 | |
| 0.4 | 0 | 23, 72 | 2.3% rejected |
| 0.5 | 0 | 28, 99 | |
| 0.6 | 0.16% | 39, 156 | |
| 0.7 | 1.6% | 60, infinite | |

The floor was 9.3 and 25 ms. The two columns come from different clusters. At 0.7, the hot stream sends 60 MB/s on each
connection, which is all that one carries there.

## What went wrong

1. **The search stalled the controller.** Each of a round's 31 moves regrouped 2,000 streams, and nearly every round was followed by
   an election. The candidates are now listed once per round.
2. **A stalled stream looked light.** After a heal, the hot stream's rate dipped, and three streams were moved to its group. Two
   were moved away again 3 s later. A weight now falls only over minutes.
3. **Stability outranked capacity.** In the same run, the hot stream's owner was declared down for 21 ms, and its successor for
   104 ms. All three brokers of the group were then in their hold-down, so the stream went to a full group, and 17% of all orders were
   rejected for the remaining 25 s while its own group was idle. A stream above a broker's even share now needs capacity first.
4. **The reports changed two tests of overload.** Any extra message shifts the simulation's random numbers, and two cases of
   `OverloadTest` then failed. Without the reports they fail for one and two of four other seeds, so the weakness is in the client's
   admission control. A cluster with one stream has nothing to balance and sends no reports, which hides that again.

## Moves that cost more than they gained

On one machine at full rate, single runs: the balancer moved about 8 streams 3 to 7 s after the start of the traffic, between groups that were within 25%.
Those seconds had an ack p99 of 20 to 80 ms. After a broker's kill it made 39 moves, some to the zone's other broker, which followed every
stream and was saturated; they stalled for 400 to 860 ms. The model knew neither the cost of a move nor which broker was at its limit.

| Option | Verdict |
|---|---|
| A higher tolerance | Not built. By my estimate the ideal transfer is 21% of the load at the open, and 29% for a broker that has returned empty, which must be refilled. |
| The loop's utilization as the sign of saturation | Not built. A loop that batches is always busy, well below its capacity. |
| **The lateness of a timer, and a verdict for each move (`MovePolicy`)** | `LoadBalanceTest` shows the decisions. The limit of 2 ms follows from P7, and was not fitted to a run. |

Cheap moves first waited 30 s. In one run of venue peak, the hot stream's owner then kept seven other streams for that long, and the worst quarter second of each 2 s had a median p99 of about 30 ms, against 12 ms after the moves. So they wait 2 s again.

## What remains

A broker that is slow but up keeps its share. In the 10-minute run at 0.5, one broker's machine lost 0.9 cores to other tenants on average,
and 4.4% of the orders were rejected. Owners changed 44 times, 34 of them for balance: the rates of the streams that it throttled kept
changing, and each failover was followed by a rebalancing. So "no move under steady load" holds only while every node keeps up. The weights
should come from the offered rate, and a node's capacity from its latency.

## The order of a zone's nodes

Groups followed the order of node ids. The research added a tenth group, whose ids sort after the first's, and saw 2,011 rolls for 540 streams; with ids that sort last it saw none.

| Option | Verdict |
|---|---|
| A group number for each node, with gaps after a removal | Not built. Three zones can then have equal sizes and no complete group, so it needs a renumbering too. |
| The order of registration | Not built. A new cluster's nodes register in any order, and a removal would still shift the later groups. |
| **A stored rank: by id in a new cluster, then the last position for a new node, and the last node for a removed one** | `Placement` is unchanged. A removal disturbs one further group. |

`GroupChangeTest` adds a tenth group to 270 streams. That opened 507 segments before, and opens one for each of the 27 streams that move.
Its first version added all six nodes at once. Brokers and targets then shifted alike, so it passed without the change.
