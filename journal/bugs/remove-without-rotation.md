# `rotate-ca remove` succeeded without a rotation

Seen by a model tester. The command exited with 0 and removed nothing, so an operator could take a stolen certificate for revoked.

**Cause.** A step may be repeated, and the directory looks the same before `add` and after `remove`.

**Fix.** If the first authority still signs, `remove` exits with 3 and names `add`. After a completed rotation it cannot be told from
a repetition, which the manual permits and an interrupted `remove` needs. It then exits with 0, and says that no authority was removed.

**Test.** `RotationTest.refusesStepsOutOfOrder`.
