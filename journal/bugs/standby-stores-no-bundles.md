# A restore from a standby's bucket lost a whole pacing interval

A model inferred it from the manual, and the simulation showed it: with a paced primary, the standby's bucket lacked records of any age. A cluster at feature level 3 paced its streams without bundles too.

**Cause.** A mirror ends objects only at the primary's checkpoints, which the pacer delays, and only a serving owner copied entries into bundles.

**Fix.** A mirror bundles the entries whose checkpoint is overdue by one bundle interval. That margin keeps streams that are not paced out of the bundles. It also stores the last entries before a cut of the link, which had no checkpoint.
A mirror's interval now counts from the arrival of its last object's checkpoint. It had counted from the object's end, so after a takeover each object could stay up to 5 s late for good.
At level 3, nothing is paced, as in 0.3.0; that level has at most 4,096 streams.

**Cost.** A standby's broker with paced streams stores two bundles a second, as the primary's does. Its bucket is up to 1 s further behind than the primary's, plus the lag.

**Tests.** `BundleFaultTest.standbyStoresRecordsWhoseCheckpointThePrimaryDefers`, `RandomBundleTest` and `OffloadPacerTest`.
