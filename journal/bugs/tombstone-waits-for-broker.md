# A deletion waited for the first broker

A model tester cut the first broker from the object store, and deleted a stream. `restore` revived it.

**Cause.** Only the first live broker stored tombstones.

**Fix.** Every broker stores them. The others also delete the objects after 10 s without progress.

**Cost.** One put per broker and deletion.

**Test.** `BlockedDeletionTest`.
