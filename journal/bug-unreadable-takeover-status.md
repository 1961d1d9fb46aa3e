# The status did not name the target whose unreadable block delayed a takeover

A model tester found it on real processes. A member replied `END_UNKNOWN`, and the status showed `stream_unavailable` with advice about the network.

**Cause.** The diagnosis derives the awaited members from the metadata, in which that target is up.

**Fix.** The owner reports `stream_waits_for_targets` with those members.

**Not changed.** The controllers still replace the waiting owner, with a growing delay, since a heartbeat does not say why a stream is unavailable.
That loses nothing, but the status shows `stream_unavailable` until the new owner has a reply. An assessment after `accept-loss` that waits for such a member also shows `stream_unavailable`.

**Test.** `ReadErrorTest.waitsForTailThatWasUnreadableAtStart`.
