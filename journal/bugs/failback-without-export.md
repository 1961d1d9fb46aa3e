# A failback could discard records that it had not exported

A model found both causes by reading, and then showed them in the simulation. `FailbackExportTest` has a case for each, and both failed before.

**Reused stream ids.** A promotion skips 10,000 ids from the cluster's own last one. After a failback, the old primary still had its low last id, so its own promotion assigned the ids of the first one again.
If the peer had a never-copied stream of such an id, the next failback was refused. If the new stream of that id had been deleted, the failback deleted the peer's stream and exported nothing of it.

A cluster now takes its peer's last id with each term. A new standby also takes the primary's highest id, since it never copies a deleted stream (`EarlyPromotionTest`).
The skip still assumes that the primary assigns at most 10,000 ids that the standby has not seen.

**An owner from before the fence.** The fence is a change of the metadata. An owner that was cut off with its targets still acknowledged a write after the records had been listed for the export.
The command's read would also have had to reach that owner, which the test does not show. The list now waits until each stream's takeover is complete.
