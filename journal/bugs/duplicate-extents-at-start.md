# A target failed at every start with "two extents contain index"

A model tester found two paths by reading, and a model reproduced both on a simulated disk. Neither was run on real processes.

## Entries that follow a discard

**Cause.** `DiscardSegment` overtakes the entries that wait in `DeferredEntries`, or that use an older connection. The target forgot the
segment, so it accepted a resent first entry as a new segment, and the WAL had those indexes twice. No release has `DiscardSegment`, so no released data has this.

**Fix.** A discarded segment keeps its accepted index until it is obsolete. Duplicates are ignored, and later entries are trimmed at once.

**Test.** `SegmentProtocolTest.restartsAfterResentEntriesFollowDiscard`.

## A rewritten checkpoint in spill

**Cause.** A WAL file stays in use after `CheckpointRewriter` has copied one of its checkpoints, if another stream resumes meanwhile.
If the copy is spilled first, the start indexes the checkpoint from both files.

**Fix.** None was needed any more: since `ffd2eea8`, `StoredSegment.addExtent` accepts the two in either order.

**Test.** `IdleCheckpointTest.restartsWithOldCheckpointInWalAndRewrittenOneInSpill`.
