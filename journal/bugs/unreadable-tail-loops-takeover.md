# An unreadable tail makes a takeover wait

A model tester suspected it from the code. A target answers a failed read with `UNAVAILABLE`, so a takeover asks again for an entry that only this target has.

**Cause.** Only `ENTRY_NOT_FOUND` marked a member as damaged, and a takeover kept every entry that a member reported.

**Fix.** A takeover [drops the entry](takeover-waits-for-throttled-target.md) if the other members lack it authoritatively. It also gives up on a member that is declared lost.

**What failed.** The first version marked a member whose reads failed or hung, and answered a read of a bad block as corruption. A model tester showed on real processes
that this lost an acknowledged record beside one rolled-back disk: such reads can recover, and the member may have the only copy. Both parts are undone.
So if another member has restarted, the takeover still waits, until the reads recover or an operator stops the target and declares it lost.

**Test.** `UnreadableCopyTest.waitsForHungTargetWithOnlyCopyOfAcknowledgedTail` and `DamageScopeTest.answersFailedReadAsUnavailable`.
