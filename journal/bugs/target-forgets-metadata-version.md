# Targets forgot the metadata version that they had seen

**Found by** a model tester. All nodes of a quiet cluster restarted, with the controllers on a backup from before
`set-retention forever`. The status was `HEALTHY`, and the old retention deleted the records.

**Cause.** A target wrote the version only with a new open segment or WAL file, and ignored changes to nodes.

**Fix.** `MetadataVersionRecorder` writes the whole metadata version at each update. Only watermarks wait, for up to 1 s. Their loss is
harmless until a file is reused, which writes the manifest itself.

**Cost.** Two synced blocks for each change, and at most once a second for watermarks.

The write follows the commit, so at first a confirmed change that no target had written could still be rolled back unnoticed; a model found that by reading. Now a heartbeat
names only a durable version, and `RecordedVersions` delays a command's success until two zones have it. A zone counts only once all its running targets do, because
any one target of a zone can confirm restarted controllers. That costs a command two synced blocks and a message. With targets down or hung in two zones, a command to a stream
is applied, but times out.

**Tests.** `OlderMetadataTest.reportsABackupThatLacksOnlyAChangeOfRetention`, `reportsABackupThatLacksAChangeConfirmedAtThePowerLoss` and
`confirmsACommandWhileOneTargetCannotRecordIt`.

Targets that are down have [their own entry](command-confirmed-without-down-targets.md).
