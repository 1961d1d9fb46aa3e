# `accept-older-metadata` lost records whose segment was merged after the backup

**Found by** a model, by reading. The simulation confirmed it. The runbook names only the records from after the backup as at risk.

**Cause.** A merge or repair copies entries to a new segment id, and the targets delete the old one. The backup names only the old id, so the assessment ended the stream there.
The acceptance also made the targets delete the copy.

**Fix.** Targets keep the later segments until the loss is assessed. `CopySurvey` asks each running target for its copies, and the assessment reads those when no member has an entry.
A later live segment cannot serve: its header has the index of another entry, and its tail may have been replaced. A header raises the segment's checkpoint index, so that identifies it, and
a copy's entries now carry their own index as the commit index.

**Cost.** The request `ListCopies` in wire version 3. The assessment waits for every running target. A copy that 68925da wrote has no commit index, and is not used.

A lost stream's name in the bucket does no harm: `restore` gives a name to its newest stream, and `restored-ID` to the others.

**Test.** `OlderMetadataTest.keepsRecordsWhoseSegmentWasMergedAfterTheBackup`. A repair uses the same copy, and has no case of its own.
