# A standby gave up its snapshot before it had the next one

A model found it on real processes (`operator-standby-drops-snapshot-early`). After an outage of the link, a mirror restarted by itself at the primary's start. A promotion just then left neither a snapshot nor the first records.

**Cause.** A mirror restarts without an operator if only entries without records have expired. The restart also removes each snapshot before the new start, and the successor can be copied only afterwards.

**Fix.** Such a mirror stops like one that lacks records, names the snapshot, and continues after `stream skip-expired`. Copying the successor first is no option, since it covers records that follow the restart.

**Cost.** That case now needs an operator.

**Test.** `StandbyRenewalTest.idleMirrorStopsInsteadOfGivingUpItsSnapshot`.
