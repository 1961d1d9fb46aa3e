# A test of two corrupt targets spared small WAL files

A model's review found that `AcceptedLossTest.combinesRecordsOfTwoCorruptTargets` left files under 16 KiB intact on one target, after it had once failed.

**Cause.** The test was wrong. Without the exemption it failed again after a change of timing, by exactly the last four records, which were one burst. A file with one group gets its flipped bit in that group on both targets.

**Fix.** The test now corrupts files of any size, in the writes of different zones' producers on each target.
