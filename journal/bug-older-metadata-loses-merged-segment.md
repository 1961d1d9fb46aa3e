# `accept-older-metadata` loses records whose segment was merged after the backup

**Open.** A model found it by reading, and the simulation shows it. The runbook had named only the records from after the backup as at risk.

**Cause.** A merge or repair copies entries to a new segment id, and the targets delete the old one. The backup names only the old id, so the assessment ends the stream there.
It takes the loss of all controllers' disks, and records that stay without offload from the backup until that loss.

**Not attempted.** A fix needs targets to keep and list the segments that the metadata does not name, and a rule for which of their entries were committed.

A lost stream's name in the bucket does no harm: `restore` gives a name to its newest stream, and `restored-ID` to the others.

**Test.** `OlderMetadataTest.keepsRecordsWhoseSegmentWasMergedAfterTheBackup`, expected to fail.
