# A restore from a standby's bucket had neither a snapshot nor its first records

A model found it on real processes (`operator-standby-restore-omits-snapshot`). Both regions stopped just after the standby had expired the records of a replaced snapshot, and `restore` exited with 0.

**Cause.** `restore` needs a snapshot's commit marker. A standby left that to a timer of 5 s, but follows the primary's expiry as soon as it has committed the copy.

**Fix.** A mirror's owner stores the markers of its snapshots before it proposes an expiry.

**Tried and rejected.** Storing the marker as the last step of the copy was shorter. But it delayed the commit, so `TermChangeTest`'s switchover during a copy of 3 MiB was cancelled.

**Cost.** One more confirmed put for each snapshot and owner, if the stream expires records.

**Test.** `StandbyRenewalTest.restoreFindsTheNewSnapshotOnceTheRecordsOfTheOldOneHaveExpired`.
