# `history_unreadable` named expired records after `accept-older-metadata`

A model tester saw it for a few seconds, in two of two runs on real processes.

**Cause.** The older metadata lacks the expiry until the owner has adopted the bucket's descriptor. A scan before that took the deleted objects for a loss.

**Fix.** A check of a stream that still needs the adoption is inconclusive.

**Test.** `OlderMetadataTest.reportsNoUnreadableHistoryForRecordsThatTheLostMetadataExpired`.
