# A delayed commit gave a producer a snapshot after its deletion

A model found it by reading, and the simulation confirmed it. A store timed out, `snapshot delete` was confirmed, and then the store's commit arrived.

**Cause.** The deletion left the name's upload in progress. A repeated commit of the deleted snapshot itself was always refused.

**Fix.** The broker aborts that upload before it removes the snapshot. The controllers' transitions are unchanged, so old logs replay as before.

**Cost.** A store that runs during the deletion fails with `PRECONDITION_FAILED`.

**Test.** `SnapshotOutcomeTest.delayedCommitDoesNotFollowAConfirmedDeletion`.
