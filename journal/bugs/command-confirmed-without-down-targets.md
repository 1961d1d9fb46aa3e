# Older directories undid a command that was confirmed while targets were down

**Found by** a model, by reading; the simulation showed it. A deletion or a drain was confirmed while the targets of two zones were cut from the controllers. The controllers then started on
a backup, those targets confirmed it, and the command was undone without a report.

**Cause.** Deletions and commands to nodes did not wait for targets that were down. Nor did any command, in a zone that had another running target.

**Fix.** A command waits for all targets of two zones. A broker relays the version to a target that is cut from the controllers, so a deletion still completes whenever its fence can.
The relay is a compare-and-set, after the controller has checked the target's version: it must not replace the evidence of another history.

**Why no weaker rule works.** Restarted controllers must work with any one target in each of two zones, or a zone outage and one more failure would stop every failover. They see only those targets' disks.
So the targets that lack a confirmed command must all be in one zone. Hence a zone outage and one hung or stopped target in another zone leave a command applied but unconfirmed.

**What no fix can reach.** `declare-lost` and `remove` end the wait for targets that never return, so they cannot wait for them, and older directories can undo them without `metadata_commits_stalled`.
But both last only while their node is down. After the reversal the node runs, which ends either anyway, or the status shows it as down. Likewise, a target that was lost, removed, emptied, or drained and stopped,
has not recorded the later commands. If it returns with the older controllers, the report comes only with the first target that has.

**Cost.** While targets of two zones are down, a command or a snapshot's store takes effect but times out, until those of one zone return, or are removed or declared lost. That is new for deletions and drains, and for clusters with
several targets in a zone. Four variants in wire version 3.

**Tests.** In `OlderMetadataTest`, the two cases named `...OrReportsBackup`, the three about stopped targets, and `keepsVersionOfAnotherHistoryOnTargetThatOnlyBrokersReach`.
