# A takeover on full targets waits for an operator

A model found it in the simulation, and [left it open](upload-handover.md). A tail that one target held did not fit on the other two, and the stream stayed unavailable
after the object store returned. It is now fixed in part.

| Cause | Fix |
|---|---|
| The takeover kept a tail that two running members lacked. | It [drops such a tail](bug-takeover-waits-for-throttled-target.md). If the last member has less than 64 MiB free, it waits up to 100 ms for that reply. |
| It sent the tail at once, which a WAL rejected although spill had space. | After `NO_SPACE`, the next attempt keeps 64 KiB in flight to each member. |
| It copied entries that two running members had, and those members had no space for a second copy. One seed had hidden this. | It counts them as committed. The [model](../spec/README.md) has the rule. The simulation's check of synced zones now counts fence replies, as it does `Synced`. |
| Each rejected attempt kept its space until the next epoch. | The owner discards it. |
| No checkpoint followed a backlog that had nearly filled a member, so offload could free nothing. | The owner orders one whenever more bytes follow the last one than a member has free. |

**Still open.** After a restart of the targets, nothing proves that the tail is uncommitted, so it must fit on two of them, beside the entries after the last checkpoint.
Offload cannot free those: a watermark must be a checkpoint or a header, and neither can be committed before the tail. So a tail that needs most of a target, or many streams with recent backlogs, can still block a takeover.
A full fix needs a watermark at an entry that is no checkpoint, which was not built.
More space on one full target ends it, now for a tail of 2.5 MiB on a WAL of 3.75 MiB too.

**Test.** `RecoveryReserveTest`. Its `resumesWithTailOfMostOfTheWalBeforeCheckpoint` is expected to fail.
