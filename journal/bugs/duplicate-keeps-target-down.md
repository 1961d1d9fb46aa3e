# A target stayed down after its duplicate had ended

**Found by** the random simulation. A second target started while the first was paused, and registered as its new disk. The first resumed, became
the duplicate, and stayed one after the second was killed.

**Cause.** A duplicate with another disk is ignored even while the registered run is down, and the controllers did not know which disk came first.

**Fix.** `DiskHistory` keeps each target's replaced disks in the controllers' state. An earlier disk registers again once the registered run is down, and the later ones then lose that right.

**Cost.** If a replaced machine runs again and is left running despite `duplicate_node`, it takes the id back at its successor's next restart. `node declare-lost` before a replacement prevents that.

**The second target itself loses nothing.** It is indistinguishable from a replaced disk, and counts as the ensemble's one bad disk: a takeover takes no evidence from it,
and waits for both other members.

**Tests.** `DuplicateProcessTest.returnsIdToPausedTargetWhenItsDuplicateEnds` and `keepsRecordsWhenSecondTargetUsesIdOfOneThatIsDown`.
