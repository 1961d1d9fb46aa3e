# Targets forgot the metadata version that they had seen

**Found by** a model tester. All nodes of a quiet cluster restarted, with the controllers on a backup from before
`set-retention forever`. The status was `HEALTHY`, and the old retention deleted the records.

**Cause.** A target wrote the version only with a new open segment or WAL file, and ignored changes to nodes.

**Fix.** `MetadataVersionRecorder` writes the whole metadata version at each update. Only watermarks wait, for up to 1 s. Their loss is
harmless until a file is reused, which writes the manifest itself.

**Cost.** Two synced blocks for each change, and at most once a second for watermarks. The write follows the commit, so a change that no
target had written before all of them stopped can still be rolled back unnoticed.

**Test.** `OlderMetadataTest.reportsABackupThatLacksOnlyAChangeOfRetention`.
