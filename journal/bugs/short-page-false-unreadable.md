# A short listing page was reported as missing objects

Found by a model tester, on real processes.

**Symptom.** With pages of one key and overlapping objects, the status showed `history_unreadable` while `verify` passed.

**Cause.** `RangeCheck` ignored that a page was truncated, although the objects inside the holder sort before it.

**Fix.** It continues until it has the holder, the end of the listing, or the 1,000 keys that it requested. A read searches at least as far.

**Cost.** None with full pages.

**Tests.** `ShortListingTest.findsAnObjectThatFollowsThePagesOfTheObjectsInsideIt`.
