# A refused `snapshot store` fenced the running producer

A model tester found this in the code for an expired offset. It was repeated on real processes with a fifth producer name, which the same step refuses.

**Cause.** The command opened its producer first. Only the controllers checked the start offset and the limit of names, at the upload's beginning.

**Fix.** The command first sends `CheckSnapshot`, which applies the controllers' own conditions (`SnapshotAdmission`) after a linearizable read.
No existing request shows the start offset or the uploads in progress to a client that has only the `append` right.

**Cost.** One command in wire version 3, and `SnapshotStore.checkSnapshot`. The check reserves nothing: an expiry right after it, or an outage of the object store, still fails a store that has fenced.

**Tests.** `SnapshotIT.storeCommandAboveTheNameLimitFencesNoProducer`, and `SnapshotTest.rejectsAnOffsetOutsideTheStream`.
