# A standby discards a snapshot that the primary has lost (open)

A model found it on real processes (`standby-discards-lost-snapshot`). Release 0.5.0 has the same rule.

**How it showed.** The primary accepted older metadata from before a snapshot. The standby then removed its intact copy, and stayed healthy.

**Cause.** The acceptance skips snapshot ids. `Snapshots.followPrimary` takes each id up to the primary's last one for deleted, unless the primary lists it.

**Why it is open.** No fix was built. The primary's metadata would have to record the skipped ids, since a later deletion looks the same.
A snapshot that only the standby has also holds its retention and blocks a switchover, so it needs a report and a deletion in the standby, as [a lost stream](standby-keeps-lost-stream.md) has.

**Test.** `StreamComparisonTest.standbyKeepsASnapshotThatThePrimaryHasLost`, which is expected to fail.
