# Control traffic

## Problem

96 idle nodes sent 300,000 packets a second on separate machines. The simulation counts messages and keepalives, with one idle stream for each broker:

| Brokers and targets | Frames/s before | After | Probes/s before | After | Heartbeats before, MB/s | After |
|---|---|---|---|---|---|---|
| 12 | 12,480 | 8,399 | 360 | 240 | 0.17 | 0.13 |
| 48 | 149,498 | 30,185 | 5,760 | 960 | 1.35 | 0.51 |
| 96 | 572,061 | 61,798 | 23,040 | 1,920 | 4.64 | 1.04 |

A simulated connection sends 40 keepalives a second, and a real one 25. I expected the heartbeats to matter, and they are 2% of the frames. Keepalives
were 89%: each broker has two connections to each target, and one to each broker.

## Links

| Option | Verdict |
|---|---|
| Connect on demand | A takeover would wait for TLS handshakes, when the CPU is busiest. |
| Intervals that grow with the cluster | The links in use would detect failures later too. |
| Keepalives only for a time after the last message | An idle stream must still suspend its producers, and each probe would cause a hundred keepalives. |
| **Standby, which the dialing end requests** | Chosen. It removes 468,000 frames/s at 96 nodes, and probes in turn remove 42,000. |

The first three were rejected by reasoning. Standby leaves a quadratic term, a hundredth of the old one, so that an accepting end still frees a dead connection.

The cost is stale knowledge: with 48 targets, a broker needs up to 4.9 s to detect a fault of only the route to an unused one, or 400 ms once it uses it. A broker that
has lost a whole zone must not try its targets one after another, so one late probe of a monitored target ends standby for that zone.
The random simulation draws at most two brokers and targets for each zone. With two to four, seeds 920,001 to 920,250 passed.

## Work that grew with all streams

A profile of 3 simulated seconds, with 24 nodes and 2,000 streams under load, had 7,765 samples. About 200 Raft entries a second held only watermarks.

| Samples | Work | Change |
|---|---|---|
| 1,109 | A broker applied each update, and rebuilt its list of owners from all streams. | It rebuilds the list only for a new epoch or an ended stream. |
| 662 | The leader planned all streams after each proposal, entry and report. | It plans on a tick, when a controller hears other nodes, and after an entry with more than watermarks. |
| 358 | Each update filtered all streams. | An index by version |
| 304 | Each controller evaluated all nodes as often as the leader planned. | As for plans |

Watermarks also cause at most 40 entries a second now, each of which goes to every node three times. A heartbeat no longer repeats the list of reachable targets.
In one profile afterwards, on a busy machine, the controllers' `reconcileState` had 213 of 6,284 samples instead of 1,537, and the broker's updates had left the 90 most frequent methods.

## Takeovers

They need no new batch message. When the leading controller's zone was cut off from 2,000 streams, all 667 takeovers and the acknowledgements of 1,334 waiting producers fell
between 200 and 250 ms after the cut, both before and after these changes. Each step is already one write for each connection, and one Raft entry for up to 512 streams. The simulation has no CPU time,
and [on real machines](many-streams.md) that is the rest of the stall. It was not measured there again.

## Not changed

- A client's connections to brokers have no standby.
- A broker's tick still visits every stream of the cluster: 1,139 of those samples.
