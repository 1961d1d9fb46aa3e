# Overload fails accepted writes (partly open)

A model found it in a review of tests that had been narrowed. In the simulation, four times the capacity with a small limit on
uncommitted bytes left 1,232 writes unknown, and a sudden loss of capacity 3,167.

## Many producers

**Cause.** Each producer could hold 128 to 256 KiB whatever its share, and ignored that its broker was dropping batches. With 90
producers at twice the capacity, half of the accepted writes were unknown, and the goodput fell to 30%.

**Fix.** A dropped batch starts the overload limit. So does a growing backlog of any size, from a delay of 450 ms, once it needs
60% of the write timeout at the measured rate. That rate needs three ticks with acknowledgements. With four, 2 of 8 seeds still failed
writes. Without that condition and the growth, `SlowDisksTest` committed under a third of its writes.

**Cost.** A small producer can get `BACKPRESSURE` on disks with a high latency. With all syncs at 300 to 800 ms, 2 of 10 seeds refused a
quarter of the writes, which would have committed. A producer below its share can be refused while an overload sets in: 6 to 48
appends of three such producers. At first that lasted in 4 of 8 seeds, so such a limit now ends after an interval in which it was not reached.
The margin is small: the 90 producers' slowest write takes up to 1.4 s.

**Test.** `OverloadTest.failsNoAcceptedWriteFarAboveLimitOnUncommittedBytes` and `failsNoAcceptedWriteOfManySmallProducers`. Each
load also passed with five further seeds.

## A sudden change (open)

If the load becomes k times the capacity, a write that is accepted at time t waits (k - 1) t. So refusals must start within
1.5 s / (k - 1): 167 ms for the test's tenfold loss. But a tenfold slowdown of 200 ms is common on shared cores, and must refuse
nothing (`AdmissionControlTest.refusesNothingWhileAcknowledgementsSlowDownBriefly`, from `ContentionIT`). The two are the same until
the first ends, so no rule passes both, except by a size in bytes that fits one of the loads. And no rule covers every k.

A step to four times the capacity is within that bound, but still fails its first wave of writes. Acknowledgements come in a few
large groups at first, which look like the ends of stalls. After a loss of half the disks' throughput, about 600 writes are unknown,
because `GroupSizeLimit` remembers the old throughput and the groups double up to 1 s. Forgetting it when two successive writes show a
lower one left none unknown. That was not kept: by reading, a rising sync latency looks the same, and small groups would then cut the throughput.

**Test.** `OverloadTest.failsNoAcceptedWriteAtSuddenLossOfCapacity` is expected to fail.
