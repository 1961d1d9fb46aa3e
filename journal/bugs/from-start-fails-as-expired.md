# A reader from the start failed as expired

Found by a model tester, on real processes.

**Symptom.** With a retention of 10 s, 9 of 30 `consume --from-start` commands exited with 12. This explains the earlier runs that printed nothing.

**Cause.** The open turned the start into a fixed offset, which could expire before the first fetch.

**Fix.** Until its first record or event, such a reader moves to the retained start that its broker reports. Completing the open only after the first fetch was rejected, because an open would then need the object store.

**Cost.** None. A new name still stores the offset of the lookup, so an instance that ends before its first commit leaves a position that can have expired.

**Tests.** `ReaderStartTest.followsTheRetainedStartUntilItsFirstRecord`.
