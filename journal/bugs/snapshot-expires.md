# An expiry rule deleted a snapshot

A model tester suspected this from reading, and the simulation confirmed it for the records that a snapshot holds beyond the retention.

**Cause.** Nothing stored those objects again.

**Fix.** While a snapshot's offset is older than half the retention, the owner copies the stream's objects onto themselves at that interval.

**Cost.** A forgotten snapshot causes continuous copies, also in a bucket without a rule, and new versions in a versioned one. A broker makes one at a time, which may not keep up with a busy stream.

**Test.** `ExpiryRuleTest.keepsSnapshotAndTheRecordsAfterIt`.
