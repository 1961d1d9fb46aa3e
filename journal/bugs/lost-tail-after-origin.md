# A stream that had lost all objects after its last origin got no new generation

A model tester found it on real processes. The backup for `accept-older-metadata` preceded the stream's last origin, and every object after that origin was lost. The stream opened at the origin's end. A running reader
continued into the new records without `DATA_LOST`, and entry indexes were used again.

**Cause.** `MetadataLossTransitions.adoptArchive` took an origin without later objects for unused, and skipped the assessment. The bucket cannot prove that: the later records may never have been offloaded, or their markers may be deleted.

**Fix.** The assessment always runs. If the watermark is at an origin's end, `LossAssessment` first stores that origin's continuation, and accepts no write. The new origin ends after the continuation.

**Cost.** An origin that really was unused gets a second one at the same offset. The continuation is stored again under its lost key, with the same entries. No format changes.

**Tests.** `OlderMetadataGapTest.addsAGenerationIfAllObjectsAfterAnOriginAreLost` fails without the fix, with and without offloaded records. `addsTheOriginAfterFailedUploadsOfTheContinuation` interrupts the new step.
