# A takeover waited for a throttled target

A model tester found it on real processes. With the uplink of the owner's zone limited to 300 kB/s, the other zones stalled for 6 to 11 s.

**Cause.** The old owner kept writing to its local target. The takeover read up to the highest index in its first sufficient replies, which only that target had.

**Fix.** An entry that all members but one lack, by authoritative replies, can never commit. So a late reply lowers the end of the tail, also during the read.
A read that takes 400 ms is also sent to the next member. The [model](../../spec/README.md) had the rule first: it holds with zone-local commits and a rolled-back disk,
and fails if one reply suffices or a restarted target counts.

**Test.** `ThrottledZoneTest.takesOverWithoutTailThatOnlyThrottledTargetHas` and `FenceRepliesTest`. Random runs now limit the bandwidth of hosts and zones.
