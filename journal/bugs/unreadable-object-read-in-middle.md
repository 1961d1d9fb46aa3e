# `history_unreadable` named only the later offsets of an object

A model's [earlier fix](unreadable-range-truncated.md) left it: a corrupt or archived object with offsets 10 to 19 that was first read at 17 was reported as 17 to 19.

**Cause.** A range started where its check did.

**Fix.** `RangeCheck` checks again from the object's start, or from the retained start if that is later. It does not just take the key's start, since an overlapping object may have the first entries.

**Cost.** One more listing and download for such a finding. A reader's error names the whole range too.

**Test.** `UnreadableHistoryTest.reportsAllOffsetsOfAnObjectThatIsFirstReadInItsMiddle`.
