# A standby stored entries above its feature level

A model found it on real processes, with the script `switchover-to-later-level`.

**How it showed.** After a switchover from a cluster of 0.5.0 to one at level 6, the old primary copied a named reader's row of format 602. None of its brokers could then take the stream over.

**Cause.** A cluster chooses its formats by its own level, and nothing compared the levels of the two clusters.

**Fix.** `StartFeed` has the standby's level. For an earlier release, the wire version stands in for it. The primary's owner compares it with its own level before each entry, and ends the feed with both levels and the step to take.
A switchover or a failback that would put the primary above its standby is refused. A promotion is not, since the other cluster may be lost.

**Rejected.** A check in the standby alone does not protect one of 0.5.0, and entries can arrive before its next read of the primary's metadata. A primary cannot wait with its finalization for a standby that it may not know.

**Cost.** A primary that is finalized first has no current standby until that is finalized too. A broker of 0.5.0 does not refuse the failback: its cluster becomes a standby that copies nothing until its upgrade.

**Tests.** `FeatureLevelTest`.
