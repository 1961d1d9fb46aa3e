# One refused copy stopped all renewals, unreported

A model found it by reading, and the simulation confirmed it: the bucket refused the copy of one object, the status had no problem, and the rule deleted a snapshot.

**Cause.** `ObjectRenewal` retried one key without limit, ahead of all other keys and streams of the broker. Copies did not count for `object_store_failing`.

**Fix.** Prefixes take turns key by key. A key that fails three times is deferred to a later pass, and is reported until that succeeds. From reading, three more gaps
mattered under a rule that is only slightly longer than the retention: a pass that was due during the last one was dropped, an upload in progress held records without renewing them,
and only the retention's clock, which can stall, measured a snapshot's age. They are closed too, without a test that fails for them.

**Cost.** A renewal ends with its owner. The next owner starts again at the oldest object, as before.

**Test.** `ExpiryRuleTest.reportsARefusedRenewalAndRenewsTheOtherObjects`. `keepsSnapshotUnderARuleThatIsSlightlyLongerThanTheRetention` uses a rule of 61 s for a retention of 60 s.
