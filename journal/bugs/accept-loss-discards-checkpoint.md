# `accept-loss` blocked a stream whose last object was lost

A model tester removed the object at a stream's watermark, and erased two targets. The third had every record. After `accept-loss`, the takeover stayed pending for good.

**Cause.** The next owner starts from the last checkpoint in the bucket. The assessment copied only the entries after the watermark, and its result made the target discard the checkpoint at it.

**Fix.** The first copy starts with that checkpoint. It is made without a test of the object, so it also covers one that is corrupt or archived.

**Remains.** If no target has the checkpoint either, the producers are unknown, and the stream waits until the object is put back.

**Cost.** At most one more object for each accepted loss.

**Test.** `AcceptedLossTest.continuesFromTheTargetsCheckpointIfItsObjectIsLost`.

**A regression of this fix**, found by a model tester: the assessment never ended if a replica lacked both the checkpoint and the next entry. `ChainSurvey` kept one missing index for each replica,
so each failed read erased the record of the other. It now keeps a set. `AcceptedLossTest.endsAtTheWatermarkIfTheRemainingTargetLacksTheEntriesAroundIt` shows it.
