# Refused deletions blocked later tombstones

A model tester denied `DeleteObject`. The 17th deleted stream got no tombstone, and `restore` revived it.

**Cause.** The tombstone shared 16 slots with the sweeps, which never ended.

**Fix.** `TombstoneWriter` has its own queue.

**Cost.** None.

**Test.** `BlockedDeletionTest`.
