# A broker that is slow but alive

**Problem.** On [separate machines](separate-machines.md#with-tls-and-forwarding), orders were rejected while one machine had lost half its processor time. The simulation showed the same. With one broker
four or five times slower at the peak, 12% of all writes were refused for as long as that lasted, although the other five brokers had room. A far slower broker did less harm, because its clients left it.

## Options

| Option | Verdict |
|---|---|
| Clients leave a broker whose acknowledgements are late | Not built. A client cannot tell that from an overload, in which moving adds load. |
| The broker compares its CPU time with the wall clock | Not built. It misses throttled clocks and the collector, and the simulation cannot show it. It would cover the most loaded broker. |
| Compare sent bytes alone | Rejected on paper. With one hot stream, the follower with the matcher sends more than an overloaded owner. |
| Compare the streams' weights alone | Rejected on paper. They lag by seconds, so the owner of a sudden surge looks lightly loaded. |
| **Both, and reuse the status `DRAINING`** | Chosen. The owners and routes already follow that status. |

## Results

These are simulated, with one seed. Cells are the refused writes in the first 2 s, and then in each later 2 s, of about 12,000. *Unknown* writes are noted.

| The hottest stream's | Before | Loop 12 ms late | 6 ms, and a grace period for the undo | And the routes reported at once |
|---|---|---|---|---|
| Owner, 4 times slower | 1,180; about 1,450 | 946; 0 | 104; 0 | **0; 0** |
| Owner, 5 times | Not run | 1,655; 329, then 0 | 474; 99, then 0; 115 unknown | **137; 0** |
| Owner, 8 times | 1,500; 0 | 1,509; 0 | 946; 0 | 921; 0 |
| Follower, 5 times | 1,186; about 1,430 | 1,149; 568, then 0 | 529; 0 | **263; 0** |
| Owner, 3 times | Not run | 0; 0 | 0; up to 345 | 0; up to 268 |

- The first threshold took 1.1 s to reach, because the loop's delay grows only with its backlog.
- With 3 ms, the drain was undone while the new owner worked off the backlog that it had inherited. Hence the 2 s.
- The unknown writes were those of streams that the slow broker only followed. Clients look up their routes within 3 s of a change of brokers, so they stayed. A draining broker now reports each stream's route.
- An owner that is three times slower still carries more than any other broker, so it is not drained.

A target that was 6 to 20 times slower caused no refusal, so targets need no such rule.

## Real processes

A model's test limited one broker to a quarter of a core at the peak. It was drained after 0.6 s, and 8,700 orders were rejected.

In a run with eight other faults on a contended host, three brokers were drained without such a limit. Each drain came within 10 s of a node's return: after a restart, after the end of another drain, and after a heal.
So no drain now starts within 20 s of any node's change of status. That run was not repeated.

## Drains at twice the peak

One run of `double-peak.yaml` on 5a7a8a68 drained three healthy brokers in turn, all of the less loaded group, and rejected 47,094 orders in the last drain. A trace of `LoopMonitor` showed why.
At that load, each broker's delay moves between 1 and 17 ms within seconds, so the peers were often unsaturated for the one moment that the rule looked at.
The peers, and the broker that serves as the comparison, must now have been unsaturated for the 20 s that already follow a change of status. `SlowBrokerTest.drainsNoBrokerWhileAllAreNearTheirCapacity` failed before.

The cost is that a slow broker is not drained within 20 s of a peer's saturation. The drain was not the cause of the [readers' lag](reader-window.md) at that load: that remained with the drain turned off.

**That is not complete.** On a quiet host, 76dfcb26 drained a healthy broker within the first 2 s of the workload's ramp, when no peer had been saturated yet. A run of ee139735 had no drain.
The comparison needs a steady load, so a rule could wait 2 s after a rise of the peers' traffic. That is not built.
