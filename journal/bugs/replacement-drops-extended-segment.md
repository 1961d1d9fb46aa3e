# A repair dropped the entries that had joined its segment

Seed 7000633 of the random simulation found it, and a model diagnosed it. A reader got `UNREADABLE` for 91 acknowledged records, which no target had any more. It needs no bad disk. No release has the bug.

**Cause.** `ReplaceSegment` named only the start of its copy, since a closed segment could never grow. [`AdvanceCopy`](moving-stream-never-audited.md) ended that.

1. An owner copied segment A to B in parts. The first part was in the chain, and the controllers lost their quorum with the second in the leader's log.
2. A member of B failed, so the owner copied B, as the metadata showed it, to C.
3. The controllers returned. The second part extended B, and A's members trimmed it. Then C replaced all of B, whose members deleted it.

**Fix.** `ReplaceSegmentIfCovered` has the copy's end, and has no effect if the segment ends later. The owner abandons that copy as stalled, and its next audit copies the whole segment.
`MergeSegments` and `AdvanceCopy` already name their end. No other change moves the end of a closed segment forward.

**Cost.** A variant in wire version 3 and controller log 4.

**Test.** `DelayedCopyProposalTest`, which lost 560 records without the fix, and `ClusterStateTest.replacesOnlyWithCopyThatReachesEndOfSegment`.
The random runs now pause the following controllers and a member of the copy at such a proposal. Without the fix, one of 221 seeds then lost records, instead of one of about 2,200.
