# `verify` reported a pending upload as a gap

A model tester delayed one PUT until its timeout. `verify` exited with 11 beside a healthy cluster.

**Cause.** It listed a gap again once, after 2 s, and a PUT is repeated only after 4 s or more.

**Fix.** It lists again six times. That covers one timeout. An upload that fails for over 12 s is still reported, because the bucket does not show the watermark.

**Cost.** A real gap is reported after 12 s.

**Test.** `DamagedStreamRestoreTest.verifiesUploadThatEndsAfterTheFirstRecheck`.
