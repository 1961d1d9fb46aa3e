# A reader that resumed at a saved offset skipped records

**Symptom.** In a trial, a drop copy resumed after a restore at the offset that it had saved, and skipped 1,644 new reports without an error.
With the right `read` it could see neither where the stream had resumed nor its first retained offset.

**Cause.** A running reader is bound to the stream's id and generation, and fails with `DATA_LOST`. The API had no way to save that binding.

**Fix.** `ReaderPosition` names the cluster's incarnation, the stream id, the generation and the offset. The open compares them with its
confirmed lookup, so it costs no further request. That lookup now also returns the first retained offset and the resumed offsets.

| Option | Result |
|---|---|
| Stream id and generation alone | Not unique. Two restores of one bucket both have generation 1, and a new cluster gives its first stream id 1 again. Hence the incarnation. |
| Accept a stale position below the offset at which the stream resumed | Needs a proof that this cluster descends from the position's, and origins name cluster ids, which can be reused. A running reader fails in that case too. The application gets `resumedOffsets` and decides. |
| The offset as the last field of the text form | A truncated file would be a valid position with a lower offset. The field of fixed length is last instead. |
| `consume` starts at the first retained record by default | A script that relies on exit code 12 would miss expired records silently. It is `--from-start`. |

A bare offset, as in `fromOffset` and `--from`, still carries no history, and cannot be checked.

**Tests.** `ReaderPositionTest`, `AcceptedLossTest.refusesPositionThatWasSavedBeforeTheLoss`, `StreamCommandsIT.resumesAtThePositionFile`,
and a restore in `RecoveryIT`.
