# An interrupted `snapshot store` stopped all matching

Found by a model tester, on real processes.

**Symptom.** After a SIGTERM to `snapshot store --producer matcher`, both matchers stayed standbys.

**Cause.** The command opened the name without a session timeout. Its epoch stayed open, which a standby takes for a live instance.

**Fix.** The command's producer has a session timeout of 5 s, which also covers SIGKILL and a lost machine.

**Cost.** None.

**Tests.** `SnapshotIT.killedStoreCommandLeavesNoEpochOpen`.
