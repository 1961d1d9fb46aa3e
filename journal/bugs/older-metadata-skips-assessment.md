# `accept-older-metadata` discarded all records after an origin whose first object was lost

A model tester found it on real processes. The backup preceded the stream's last origin, and the continuation after that origin was lost. The stream opened at the origin's end, and used offsets and entry indexes again.

**Cause.** `ArchiveAdoption` looked only for an object with the first entry after the origin. Without one, it took the origin for unused, which skips the assessment.

**Fix.** Any object after the origin shows that the continuation was offloaded, so the assessment starts at the first one's end. Without any, the stream waits if a [watermark marker](older-metadata-reuses-lost-tail.md) shows later records.

**Cost.** If that first object follows an unfinished upload too, the upload's range is unreadable history instead of the stream's end.

**Tests.** `OlderMetadataGapTest`: `keepsRecordsAfterTheLostFirstObjectOfAnOrigin` and `waitsWhileAllObjectsAfterAnOriginAreLost` fail without the fix.
