# Latency spikes delayed the return to three zones

A model tester restarted a zone of a cluster with 2,000 streams, on a machine with CPU starvation. The return to three zones took over 40 s; the runbook promises 16 s.
A model then measured it in the simulation, from the start of the zone's processes:

| Streams | Targets' disks | In three zones |
|---|---|---|
| 2,000, or 4,096 | Stable, 0.4 ms | All after 4 s |
| 2,000 | 10 ms from the zone's start on | All after 19 s |
| 600, idle | 10 ms for 200 ms of every 500 ms | 468 after 16 s |

**Cause.** No step is serial. A roll that is not urgent is charged 1 MiB, and `BackgroundRate` halves its surplus in each 100 ms in which the append path is delayed, whatever delays it.
At the minimum rate, an idle broker starts 4 rolls a second. The streams commit in two zones meanwhile.

**Attempt.** Without the charge, the last row passes. That was not kept: the charge keeps the rolls of many streams from delaying commits (`ManyStreamsTest`). A minimum rate that meets 16 s
for 4,096 streams would be 128 rolls a second on each of two brokers, about the initial rate, so rolls would no longer yield to appends. The simulation cannot show what that costs in latency.

**Fix.** The minimum rate ends a backlog of bytes, but a backlog of operations follows the number of streams. So every 100 ms, a broker starts at least a hundredth of its backlog of rolls, and likewise of
offload starts. That is under half of the unhindered rate for 4,096 streams, and 10 a second for the venue's. A window of concurrent rolls was not built: it would start them faster after a zone's loss, when they help nobody.

**Test.** `PacedRollTest.rollsAllStreamsDespiteSyncLatencySpikes`.

## Offload after an outage

The tester also saw only about 9 streams a second leave `offload_stalled`. In the simulation, 2,000 streams offloaded their backlog within 7 s of the object store's return, after an outage of
44 s with a zone's restart. The tester's rate was not reproduced. It is close to the minimum rate of three brokers, since a new owner's start of offload is also charged 1 MiB. No document promises a rate of streams.
