# A store's failure did not name the deletion that caused it

A model tester's checker reported `snapshot-wrong-failure` ten times. The two reports whose details remain are on the name that its workload keeps deleting.

**Cause.** A deletion [aborts the upload in progress](delayed-commit-follows-deletion.md), which then fails with `PRECONDITION_FAILED`. That checker accepts the code only after a new instance or a later store, and the message named no deletion either.
The simulation gives that failure with one store and one deletion. The broker decides it, so the client's version does not matter. The old histories are gone, so the ten reports themselves cannot be checked.

**Fix.** The message and the Javadoc name the deletion. The code was right, and is documented.

**Test.** `SnapshotOutcomeTest.storeNamesTheDeletionThatHasEndedItsUpload`.
