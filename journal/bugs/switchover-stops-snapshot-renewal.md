# After a switchover, an expiry rule deleted the old primary's snapshot

A model found it on real processes (`generations/switchover-stops-snapshot-renewal`). The primary's bucket had a permitted rule of twice the retention. As the standby, it renewed nothing, so the rule deleted its snapshot and the held records. The switchover back exited with 0.

**Cause.** Only `RetentionClock` ran a `SnapshotRenewal`, and a mirror has none. The manual forbade a rule on a standby's bucket, which no switchover could respect.

**Fix.** A mirror runs the same renewal, with the retention marks of its copy of the primary's metadata, so it copies what the primary copies.
The primary keeps an idle stream's checkpoint and evicted producers young by appending them again, which a mirror cannot do. So a mirror whose last entry is older than five eighths of the retention renews all that it retains.
That also covers a stopped mirror, and a fenced cluster's records before their export. An unreadable history now [blocks a switchover](switchover-loses-retained-records.md).

**Rejected.** Storing the marks in the standby's metadata needs a new change for each step, and would alter the records' ages after a promotion. Renewing everything always would copy half of each busy stream in each period.

**Cost.** A standby needs the primary's rights to copy objects. One that is cut off for most of a retention copies its retained objects twice in each retention.

**Tests.** `StandbyRenewalTest`: `oldPrimaryKeepsItsSnapshotUnderAnExpiryRule` and `standbyWithoutItsPrimaryKeepsAllThatItRetainsUnderAnExpiryRule`.
