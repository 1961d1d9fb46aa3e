# The status did not name the target whose unreadable block delayed a takeover

A model tester found it on real processes. A member replied `END_UNKNOWN`, and the status showed `stream_unavailable` with advice about the network.

**Cause.** The diagnosis derives the awaited members from the metadata, in which that target is up.

**Fix.** The owner reports `stream_waits_for_targets` with those members.

The controllers also replaced the waiting owner, with a growing delay, since a heartbeat did not say why a stream is unavailable. It now lists the streams whose owner reaches all members and waits
only for their failed reads, of a block at a start or of an entry of the tail. Such an owner stays while it remains a candidate.

An assessment after `accept-loss` is no `Owner`, so the heartbeat omitted it, and its owner changed every 30 s. It is now listed while all missing replies are `END_UNKNOWN` from reachable members.

**Not changed.** The status of such an assessment is `stream_unavailable`. From reading: its owner is still replaced if the members reply, and then cannot read an entry.

**Test.** `ReadErrorTest.waitsForTailThatWasUnreadableAtStart`, `BlockedTakeoverTest` and `BlockedAssessmentTest`.
