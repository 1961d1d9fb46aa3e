# Slow listings kept expired objects forever

A model tester saw expired objects after 139 s with slow listings. Its script is gone; the simulation showed the same effect.

**Cause.** A sweep yields to a newer retained start after one minute. On an active stream, the start always advances, so a sweep whose listing took longer was cancelled before its first deletion, each time.
A delay can also be intended: what an earlier owner has left waits for the slow listing of the whole prefix (`SlowListingTest.deletesWhatAnEarlierOwnerHasLeftOnceTheListingEnds`). Which of the two the tester saw is unknown.

**Fix.** One sweep that has yielded continues in the background. The start only grows, so its deletions stay valid.

Not chosen: a longer or growing timeout. While a deletion is refused, it would delay each later descriptor.

**Cost.** Up to one more listing in flight for each such stream.

**Test.** `SlowListingTest.deletesExpiredObjectsOfAnActiveStreamIfEachListingIsSlow`.
