# `consume` saved its position after a failed sync

A model found this by reading. It was not shown on a failing disk.

**Cause.** If the sync of the output failed within a poll, the `finally` block synced again. Linux reports a failed writeback once, so the second sync could succeed, and the position then passed records that were not on disk.

**Fix.** `RecordOutput` keeps its first failure, and throws it at each later sync. Removing the second save would have left the other callers open to the same mistake. It costs nothing: the command ended with an error anyway.

**Test.** `ConsumedStreamTest`, which had expected the second sync to save the position.
