# A cancelled switchover said that the primary continued, while no cluster took appends

A model found it on real processes (`standby/cancelled-switchover-hides-outage`). The link failed during a switchover, and the standby cancelled it. The primary never learned that, and the command exited with 3.

**Cause.** The broker took any change of its own term for the cancellation, and the cancellation for the primary's return.

**Fix.** It reports the cancellation only once a recent read shows the primary in that term. Until then the answer is `UNAVAILABLE`, exit code 5, and says that neither cluster may take appends. Two more answers had no evidence:

- A completed switchover and the one back leave the same term as a cancellation, so a retry after a lost answer was "cancelled". `ObservedTerms` now requires that this broker has seen the cluster stay a standby.
- The success message called the other cluster a standby, which it becomes only when it reaches the new primary. The message now says so.

**Rejected.** Not cancelling without the link changes nothing, since the primary waits either way.

**Cost.** An unknown outcome takes the command's whole timeout.

**Tests.** `SwitchoverAnswerTest`.
