# Overload ended live sessions

A model tester saturated the link from a follower to the owner. Six idle producers of another stream got up to 80 `SESSION_TIMEOUT` events in 40 s.

**Cause.** The follower dropped heartbeats while its link was above the watermark.

**Fix.** It always forwards them. They can still wait behind a long queue, which [renewals](heartbeats-use-stalled-path.md) bypass.

**Cost.** A few bytes above the watermark for each session.

**Test.** `LiveSessionTest.keepsSessionsWhileOtherProducersSaturateLinkToOwner`.
