# The status did not say that a takeover lacked space

**Found by** a model, when `RecoveryReserveTest` failed after other changes had shifted its timing. The status said only that a takeover was pending.

**Cause.** Each attempt filled two targets for about 25 ms, and was then discarded. A target samples its condition every 200 ms, so `target_full` showed only by chance.

**Fix.** The owner reports `target_full` for the stream while its takeover repeats attempts for lack of space.

**Test.** `RecoveryReserveTest.reportsTailThatDoesNotFitAndResumesWithMoreSpace`.
