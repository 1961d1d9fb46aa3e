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

No such evidence suffices for a stopped cluster. If it stops while 2 is pending, the gap is permanent and `restore` refuses it, but the bucket, with any marker or
metadata, is that of the running cluster. So only the owner can fix this, by making objects visible in log order.

**A failed attempt.** A model limited each stream to one upload at a time (`Offloader.MAX_UPLOAD_COUNT = 1`). The false gap was gone, but
`BacklogReadTest.offloadDrainsBacklogUnderLoad` failed: the backlog did not drain in time. A stream could then offload only 4 MiB for each round trip. It was reverted.
These variants were rejected by reasoning:

| Variant | Why not |
|---|---|
| Start no upload while an earlier one has failed | It should pass the test, but a busy stream starts the later uploads before the earlier one times out. |
| Delete the objects after a failing one | A delayed deletion could remove the repeated upload, below the watermark. |
| Concurrent multipart uploads, completed in order | It is exact, but takes three requests for each object and a cleanup of abandoned uploads, and the completions are still serial. |

`FailingUploadTest.reportsNoGapAboveTheWatermark` is expected to fail.
