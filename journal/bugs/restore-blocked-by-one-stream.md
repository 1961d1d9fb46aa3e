# One damaged stream blocked a restore

A model tester deleted the only object of one stream. `restore` then failed for all streams, with each `--on-gap`.

**Cause.** The search for a stream's end threw an exception that ended the whole plan.

**Fix.** That stream is a finding. With `truncate` or `keep` it is omitted and named. Restoring it without producers would have answered with wrong sequences and cursors.

**Cost.** None.

**Test.** `DamagedStreamRestoreTest`.

A model later found by reading that a last object or a descriptor in an archive tier did the same. That stream is now a finding too: `restoresOtherStreamsBesideAnArchivedOne`.
