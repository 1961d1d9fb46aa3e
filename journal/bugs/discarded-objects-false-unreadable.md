# Objects that a failback had discarded made intact records unreadable

Found by a model tester, by reading the code, and reproduced in the simulation.

**Symptom.** The old primary had 17,000 objects after the cut, as an idle stream with a committing reader has after a day. After the failback, a read of the next records
failed with `UNREADABLE`, and the status showed `history_unreadable`, although their object was intact.

**Cause.** Keys sort by end offset, so the discarded objects preceded the one that replaced their records. `ArchiveRead` stopped after 16,384 keys, and `RangeCheck` after 1,000.

**Fix.** Neither counts the keys of an earlier generation against its limit.

**Cost.** An uncached read at the cut lists those keys: one request for each 512.

**Tests.** `FailbackTest.readsAnObjectThatFollowsManyDiscardedOnes`. It fails without the fix, and with only that of `ArchiveRead`.
