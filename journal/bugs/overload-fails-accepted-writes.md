# Overload fails accepted writes (partly open)

A model found it in a review of tests that had been narrowed. In the simulation, four times the capacity with a small limit on
uncommitted bytes left 1,232 writes unknown, and a sudden loss of capacity 3,167.

## Many producers

**Cause.** Each producer could hold 128 to 256 KiB whatever its share, and ignored that its broker was dropping batches. With 90
producers at twice the capacity, half of the accepted writes were unknown, and the goodput fell to 30%.

**Fix.** A dropped batch starts the overload limit. So does a growing backlog of any size, from a delay of 450 ms, once it needs
60% of the write timeout at the measured rate. That rate needs three ticks with acknowledgements. With four, 2 of 8 seeds still failed
writes. Without that condition and the growth, `SlowDisksTest` committed under a third of its writes.

**Cost.** That rule [refused producers below their share](small-producer-refused.md), and has changed since.

**Test.** `OverloadTest.failsNoAcceptedWriteFarAboveLimitOnUncommittedBytes` and `failsNoAcceptedWriteOfManySmallProducers`. Each
load also passed with five further seeds.

## A moderate loss of capacity, or a surge

**Cause.** `GroupSizeLimit` kept the disk's best throughput for 16 to 32 writes. Meanwhile each group was k times the last, up to 1 s, so
the client got its first measurements when the backlog was already too large.

**Fix.** A write of at least 25 ms that is half as large again as the last, at the same rate, sets the limit at once. A write at another
rate ends that, which is how a rising sync latency differs. Acknowledgements are then regular, so a limit can start at a delay of 300 ms instead of 450.

| Load in the simulation, five or six seeds | Unknown writes before | After |
|---|---|---|
| Loss of half the capacity | up to 1,120, in half the seeds | 0 |
| 30 producers start at three times the capacity | up to 2,128, in four seeds | 0 |
| 90 producers start at four times | 2,550 to 5,445 (four seeds) | about 700 |

**Cost.** If three successive syncs of over 25 ms happen to lengthen in proportion, one group is cut to 256 KiB or more, and the rest waits one more sync.

**Test.** `OverloadTest.failsNoAcceptedWriteWhenHalfOfTheCapacityIsLost`, `failsNoAcceptedWriteAtSurgeOfSmallProducers`, and `GroupSizeLimitTest`.

## A severe change (open)

If the load becomes k times the capacity, a write that is accepted at time t waits (k - 1) t. So refusals must start within
1.5 s / (k - 1): 167 ms for the test's tenfold loss. But a tenfold slowdown of 200 ms is common on shared cores, and must refuse
nothing (`AdmissionControlTest.refusesNothingWhileAcknowledgementsSlowDownBriefly`, from `ContentionIT`). The two are the same until
the first ends, so no rule passes both, except by a size in bytes that fits one of the loads. And no rule covers every k.

A loss of two thirds is within that bound, but left 200 to 300 writes unknown in four of five seeds: the recent rate, which protects such slowdowns, falls too late.

**Test.** `OverloadTest.failsNoAcceptedWriteAtSuddenLossOfCapacity` is expected to fail.
