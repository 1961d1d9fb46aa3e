# A takeover waited for the reads of a wrong disk

Found by seed 500352 of the random simulation at `875261d6`, and diagnosed by a model. A stream stayed unavailable after all faults had ended.

**Cause.** A member of the open segment had returned to an earlier data directory, on which a read had once failed. It answered the fence with `END_UNKNOWN`, which counts as no reply.
The other member had restarted, so the takeover needed both.

**Fix.** `END_UNKNOWN` counts only from the disk that the member names. Any other disk never had the segment, and is damaged, like a wrong disk that can be read. `ChainSurvey` had the same mistake.

**Test.** `ReadErrorTest.doesNotWaitForReadsOfWrongDisk`. No test covers the change in `ChainSurvey`.
