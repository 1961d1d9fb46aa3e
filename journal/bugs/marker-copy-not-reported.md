# A failing copy of a marker was not reported

A model tester answered each `CopyObject` with 501, on real processes. A new stream never offloaded, and the status named no cause. By reading, a renewal also had 4 s for an object of any size.

**Cause.** `BucketGate` sends its copies below `MonitoredObjectStore`, and a copy had the timeout of an empty transfer.

**Fix.** `CopyMonitor` reports the latest failure as `object_store_failing`. The claim is then renewed each second, until a copy works. A copy of anything but a marker has the timeout of the largest object.

**Tests.** `ObjectStoreStatusTest.reportsFailingCopiesUntilTheyWork`, `SlowTransferTest.completesACopyOfAnObjectThatTakesOverFourSeconds`.
