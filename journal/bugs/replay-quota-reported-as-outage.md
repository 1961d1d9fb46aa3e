# `consume` reported a wait for the replay quota as an outage

A model replayed entries of 1 MB under a quota of 200 kB/s. `consume --disconnect-timeout 3s` exited with 5 on a healthy cluster: it takes a reader that stays behind at one offset for disconnected, and no message told it of the wait.

**Fix.** `SubscriptionStatus.waitsForQuota`, from schema version 6, reaches `StreamReader.isWaitingForQuota`. Neither timeout of `consume` counts that time. The flag ends with the broker's selection, so an outage during the wait is still reported.

**Rejected.** Dropping the rule would hide a broker that calls itself available and delivers nothing. A new `StreamReader.State` would change what existing applications see.

**Cost.** One status for each change of the wait, at most once in a tick. A client or broker of 0.5.0 behaves as before.

**Tests.** `QuotaTest.tellsAReaderThatItWaitsForTheQuota` and `ReaderMonitorTest.countsBothTimeoutsFromTheEndOfAWaitForTheQuota`.
