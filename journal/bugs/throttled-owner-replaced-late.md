# A throttled owner was replaced late, and requests still waited for it

Found by seed 3000317 of the random simulation, during the work on other stalls, and diagnosed by a model. The handover from a throttled zone took 4.2 s, and a query had no answer 1.6 s later.

| Cause | Fix | Test |
|---|---|---|
| One evaluation of the leader saw the broker as not congested, while the controller of its own zone did not. The probable source is an old heartbeat from the throttled link. That restarted the grace period. | A pause of under 400 ms does not restart it. No handover happens during the pause. | `LoadBalanceTest.replacesCongestedBrokerInTimeDespiteOutdatedHeartbeats` |
| Each follower had forwarded the query to the old owner, which was still connected. A client does not repeat a request to a broker that has it. | The end of an epoch fails the forwarded commands as `UNAVAILABLE`. | `ThrottledBrokerTest.failsForwardedCommandsWhenOwnerChanges` |

**Cost.** A broker that is congested with pauses of under 400 ms counts as congested throughout. A command that is in flight during a move is repeated.

**Not fixed.** In seed 1100841 at `875261d6`, and in one of 901 runs that all ended with a limit on bandwidth, a throttled zone delayed offload for seconds, and a spill limit of some 100 kB filled up.
The writes were then refused as `NO_SPACE`. In the second, full targets had also put the throttled zone's target into the other brokers' quorums, so that all were congested.
The random runs omit the faults of the object store with such a limit, but not this one.

A directed scenario shows it with an uplink of 150 kB/s, which carries the owner's commits, so that it keeps its stream. Its offload and the leader's commits are late, and
targets with 1 MiB of WAL and 72 KiB of spill are full 0.5 s later. The other zones get `NO_SPACE` at intervals for over 6 s. With 4 MiB of spill they get none after 5 s.
[Sizing](../../docs/sizing.md#wal-and-spill) asks for 30 s of WAL. No fix was built: a handover for slow offload needs a comparison of the brokers' upload rates, or a slow object store would move every stream.
`ThrottledOffloadTest.refusesNothingWithSmallSpill` is expected to fail.

Seed 64 at `0c4b6d34` shows the second case. Whenever a target of a healthy zone is full, the other brokers' quorums include the throttled zone, and they report congestion too. Each time, the grace period of the throttled owner starts again.
That seed passes at `769470e3` only because its trace has changed. No directed test shows this variant: with one target that stays full, the handover takes 2.4 s.

**Tried and failed.** Counting the ping to a full target for the quorum's path delay made seed 64 pass. But an idle connection to a full target is timely on a throttled uplink too, which hid the owner's own congestion:
with one full target and uplinks of 100, 140 and 200 kB/s, the handover took 4.2 s, 6.1 s and over 10 s instead of 2.4 s.
