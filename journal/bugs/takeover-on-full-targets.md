# A takeover on full targets waits for an operator

A model found it in the simulation, and [left it open](../upload-handover.md). A tail that one target held did not fit on the other two, and the stream stayed unavailable
after the object store returned.

| Cause | Fix |
|---|---|
| The takeover kept a tail that two running members lacked. | It [drops such a tail](takeover-waits-for-throttled-target.md). If the last member has less than 64 MiB free, it waits up to 100 ms for that reply. |
| It sent the tail at once, which a WAL rejected although spill had space. | After `NO_SPACE`, the next attempt keeps 64 KiB in flight to each member. |
| It copied entries that two running members had, and those members had no space for a second copy. One seed had hidden this. | It counts them as committed. The [model](../../spec/README.md) has the rule. The simulation's check of synced zones now counts fence replies, as it does `Synced`. |
| Each rejected attempt kept its space until the next epoch. | The owner discards it. |
| No checkpoint followed a backlog that had nearly filled a member, so offload could free nothing. | The owner orders one whenever more bytes follow the last one than a member has free. |
| After a restart of the targets, nothing proves that the tail is uncommitted, so it had to fit on two of them beside the entries after the last checkpoint. Offload could not free those: a watermark must be a checkpoint or a header. | The owner opens a partial segment (`PartialRoll`), whose header is such a watermark. One member gets the whole tail, and the others a prefix. It repeats that until the rest fits, so the tail may exceed their WAL. The model has the three rules. |
| A discarded attempt kept its share of the reserve, and one that a full member ended without a rejection was not discarded. | Both are freed. |

**Considered.** An upload of the uncommitted tail would leave a wrong object if a later takeover dropped that tail. A closed segment with one copy of it would turn the loss of that disk into a gap.

**Cost.** A takeover of a partial segment waits for all its members, as that of the restarted ensemble did. One more comparison for each entry and member.
One target must have space for a second copy of the tail, which its reserve provides. If a member is damaged, the tail must still fit on two targets, since one copy would hide that damage from the next takeover.

**Test.** `RecoveryReserveTest`: `resumesWithTailOfMostOfTheWalBeforeCheckpoint`, `resumesWithTailThatExceedsTheSpaceOfTwoTargets` and `waitsForHolderOfTailInPartialSegment`.

## With a damaged member (open)

After a restart of all targets, one of them with an empty disk, a tail of 4 MiB on one target blocks the stream if the others have 3.75 MiB, also once the object store works.

**Tried and failed.** A partial segment in spite of the damage resumes the stream, but lists the new disk as intact. When the holder's disk was lost next, the takeover silently dropped
38 of the tail's 48 writes, which the first lost disk might have acknowledged. Without the partial segment it waits for an operator. A safe fix must record in the segment that its holder is indispensable, which changes the metadata and the model.

**Test.** `RecoveryReserveTest.resumesWithTailThatExceedsTheSpaceOfTwoTargetsAfterLossOfOneDisk` is expected to fail.
