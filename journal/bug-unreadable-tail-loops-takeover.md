# An unreadable tail made a takeover loop

A model tester suspected it from the code. A target answered a read of a bad sector with `UNAVAILABLE`, so a takeover would ask again forever for an entry that only this target had.

**Cause.** Only `ENTRY_NOT_FOUND` marked a member as damaged.

**Fix.** A [bad sector](bug-unreadable-sector-prevents-start.md) is corruption for reads too. A takeover also marks a member whose read fails while it reports that it cannot read, or is declared lost.

**Test.** `DamageScopeTest.answersReadOfUnreadableBlockAsCorruption` and `UnreadableCopyTest.takesOverWithoutTailThatOnlyUnreadableTargetHas`.
