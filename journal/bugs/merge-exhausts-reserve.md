# A merging reader used up the reserve for control entries

Found by a model that read the code, and shown by a model tester on real processes (`history-merge-exhausts-reserve`).

**Symptom.** While the targets were full, one client that merged 48 streams made outcome queries fail after 45 s.

**Cause.** Every stream was idle, so each reader committed an empty entry in each watermark interval.

**Fix.** A watermark's request is marked. While the stream takes no records, the owner commits an entry for one only after an eighth of the outage so far, and answers the others with its committed end.
Committing none was rejected, because a merge would then hold back the records of streams that still have space. A fixed interval only postpones the end of the reserve.

**Cost.** A merge is delayed by up to an eighth of such an outage. Older clients keep the bug.

**Tests.** `StorageCapacityTest.advancesAWatermarkWithFewEntriesWhileAllTargetsAreFull`.
