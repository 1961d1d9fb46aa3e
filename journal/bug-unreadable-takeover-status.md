# The status did not name the target whose unreadable block delayed a takeover

A model tester found it on real processes. A member replied `END_UNKNOWN`, and the status showed `stream_unavailable` with advice about the network.

**Cause.** The diagnosis derives the awaited members from the metadata, in which that target is up.

**Fix.** The owner reports `stream_waits_for_targets` with those members.

The controllers also replaced the waiting owner, with a growing delay, since a heartbeat did not say why a stream is unavailable. It now lists the streams whose owner reaches all members and waits
only for their failed reads, of a block at a start or of an entry of the tail. Such an owner stays while it remains a candidate.

**Not changed.** An assessment after `accept-loss` that waits for such a member shows `stream_unavailable`, and its owner is still replaced. `BlockedAssessmentTest` is expected to fail.

**Test.** `ReadErrorTest.waitsForTailThatWasUnreadableAtStart` and `BlockedTakeoverTest`.
