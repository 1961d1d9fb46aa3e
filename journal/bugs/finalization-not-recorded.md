# A finalization did not wait for the targets

A model found it by reading, and showed it in the simulation.

**How it showed.** All servers lost power right after `finalize-upgrade` had succeeded, and the controllers started on directories from before it. The cluster was back at the earlier feature level, and reported no older metadata.

**Cause.** `AdminRequests` answered every other change only once the targets of two zones had recorded its version, but a finalization at once.

**Fix.** It takes the same wait, which can add about a second.

**Open.** `accept-older-metadata` still returns to the backup's level, unless the targets have a later term (`UpgradeTest.keepsTheFeatureLevelOnOlderMetadata`, expected to fail).
A fix needs the level in the targets' manifest, in the heartbeat and in `AcceptMetadataLoss`. It was not tried.

**Test.** `UpgradeTest.reportsControllerDirectoriesFromBeforeTheFinalization`.
