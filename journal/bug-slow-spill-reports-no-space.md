# A slow spill was reported as a lack of space

A model found it in the simulation, with saturated disks and a small WAL. Writes got `NO_SPACE` although spill had space.

**Cause.** The space level and the rejection of entries counted only free WAL files.

**Fix.** `DeferredEntries` also holds entries back before they would take the WAL to `LOW`, while spill has space and makes progress. The brokers' flow control does the rest.
A spill that fails, or frees no file for 2 s, counts as full, so that the reserve stays and producers get a refusal.

**Cost.** With a hung spill volume in two zones, writes stall for 2 s before they are rejected. A target with a slow spill now leaves the ensemble for its lag, not for its level.

**Test.** `SlowSpillTest`.

Its case `keepsOwnerAndReportsNoLackOfSpaceWhileSpillTakesOverTwoSecondsForAFile` is expected to fail: writes get `NO_SPACE`.
