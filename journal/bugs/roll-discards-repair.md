# A roll discarded a repair's copy, which then waited for the next audit

**Found by** a model, when `UnreadableCopyTest` failed after other changes had shifted its timing. A member was slow during the copy, so the owner rolled, and the segment kept one readable copy for another 10 s.

**Cause.** A later open segment makes an unfinished copy obsolete. Only urgent audits followed a change of the chain, and they do not count a member that cannot read as lost.

**Fix.** After such a roll, each change of the chain repeats the periodic audit, until a copy starts or none is needed.

**Test.** `UnreadableCopyTest.copiesSegmentOfRunningTargetThatCannotRead` with `HUNG_READS`.
