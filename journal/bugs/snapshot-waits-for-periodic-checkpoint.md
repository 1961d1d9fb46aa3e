# A snapshot's commit waited for the periodic checkpoint

`ExampleVenueTest.appendsEachReportOnceWithSnapshotsUnderRandomFaults` failed with seed 1 once [manifests were confirmed](unconfirmed-descriptors.md): 6 s after the last fault, the matcher had no committed snapshot.

**Cause.** A commit waits for the offload of the records that the snapshot covers, which began at the next checkpoint, up to 5 s later. The confirmations added a second to that.

**Fix.** The owner orders a checkpoint as soon as the metadata has an upload that none covers.

**Cost.** At most one more object for each snapshot.

**Test.** The one above, unchanged.
