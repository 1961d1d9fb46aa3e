# Overload fails accepted writes (partly open)

A model found it in a review of tests that had been narrowed. In the simulation, four times the capacity with a small limit on
uncommitted bytes left 1,232 writes unknown, and a sudden loss of capacity 3,167.

## Many producers

**Cause.** Each producer could hold 128 to 256 KiB whatever its share, and ignored that its broker was dropping batches. With 90
producers at twice the capacity, half of the accepted writes were unknown, and the goodput fell to 30%.

**Fix.** A dropped batch starts the overload limit. So does a backlog that needs 60% of the write timeout at the measured rate,
without waiting for the end of an interval; a small one from a delay of 450 ms.

**Cost.** A small producer can get `BACKPRESSURE` when its acknowledgements trickle for 450 ms.

**Test.** `OverloadTest.failsNoAcceptedWriteFarAboveLimitOnUncommittedBytes` and `failsNoAcceptedWriteOfManySmallProducers`. Each
load also passed with five further seeds.

## A sudden change (open)

If the load becomes k times the capacity, a write that is accepted at time t waits (k - 1) t. So refusals must start within
1.5 s / (k - 1): 167 ms for the test's tenfold loss. But a tenfold slowdown of 200 ms is common on shared cores, and must refuse
nothing (`AdmissionControlTest.refusesNothingWhileAcknowledgementsSlowDownBriefly`, from `ContentionIT`). The two are the same until
the first ends, so no rule passes both, except by a size in bytes that fits one of the loads. And no rule covers every k.

A step to four times the capacity is within that bound, but still fails its first wave of writes. Acknowledgements come in a few
large groups at first, which look like the ends of stalls.

**Test.** `OverloadTest.failsNoAcceptedWriteAtSuddenLossOfCapacity` is expected to fail.
