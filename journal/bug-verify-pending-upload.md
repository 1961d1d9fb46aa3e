# `verify` reported a pending upload as a gap

A model tester delayed one PUT until its timeout. `verify` exited with 11 beside a healthy cluster.

**Cause.** It listed a gap again once, after 2 s, and a PUT is repeated only after 4 s or more.

**Fix.** It lists again six times. That covers one timeout. An upload that fails for over 12 s is still reported, because the bucket does not show the watermark.

**Cost.** A real gap is reported after 12 s.

**Test.** `DamagedStreamRestoreTest.verifiesUploadThatEndsAfterTheFirstRecheck`.

**Still open.** A bucket with the objects 1 and 3 is the same whether 2 is pending or was lost, so `verify` cannot be right in both cases without more evidence. These were considered, and not built:

| Evidence | Why not |
|---|---|
| The owner stores a marker for a failing upload | It fails with the upload if all PUTs fail, and a stale one hides a loss. |
| The watermark as an object | It lags, so `verify` would miss the loss of a recent object. |
| Each object names the end of the stored objects before it | It is exact enough, but changes the documented format, and equal keys would differ. S3 user metadata could carry it. |

`FailingUploadTest.reportsNoGapAboveTheWatermark` is expected to fail.
