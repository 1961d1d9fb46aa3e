# A write was denied after its right had returned

Found by a model tester. 15 s after the right was back, the next write was rejected with `PERMISSION_DENIED`.

**Cause.** A denial ends the session on the broker, and the client kept waiting on it. So did an ended epoch that waited for
outcomes.

**Fix.** `DeniedSessions` attaches again: each second, or eight times per write or session timeout. A denial that is not repeated
stops being the reason of rejections.

**Test.** `FalseRefusalTest.commitsOnceTheRightHasReturned` and `namesTheDenialOnlyWhileItLasts`. The scripted broker now ends a
denied session, as the real one does.
