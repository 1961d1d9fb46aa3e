# `accept-older-metadata` discarded offloaded records after a missing object

A model tester found it on real processes. With a retention of 30 s, an expiry rule of 40 s and an outage of 15 s, a stream that was offloaded up to 573 resumed at 299. The
status was `HEALTHY`, and the offsets were used again. One lost object after the backup had the same effect.

**Cause.** `LossAssessment` ends a stream at the first entry after the watermark that neither an object nor a target has. That is right for `accept-loss`, whose watermark is
current. An older watermark is followed by everything that was offloaded since.

**Fix.** The assessment passes a gap that had been offloaded, which then is unreadable history. `OffloadedGapSearch` has two proofs of that:

- Each checkpoint names the watermark at the time of its ordering, and the gap starts at or below that of the bucket's last checkpoint.
- At least 16 objects follow the gap. An owner has at most 16 from its first unfinished upload on.

| Rejected | Why |
|---|---|
| Pass every gap | Uploads finish out of order, so stopping a busy broker often leaves one. The stream would have a permanent hole where it should just end. |
| The targets' trim index as the proof | It is not durable. |
| Use the checkpoint's watermark in `verify` too | After a burst it is older than the last objects, so `verify` would miss the loss of one of them. |

**A crash with the same cause.** If the object at the retained start was gone too, the stream ended before its first retained checkpoint. `ArchiveRecovery` then recursed until each broker
exited with a `StackOverflowError`. The stream now continues after that gap. If no later object has a checkpoint, its producers are unknown, so it waits for the object.

Neither proof covers a stream's last objects. [A marker does](older-metadata-reuses-lost-tail.md).

**Cost.** 8 bytes in each checkpoint.

**Tests.** `OlderMetadataGapTest`: four cases fail without the fix, and one guards the end at an unfinished upload.
