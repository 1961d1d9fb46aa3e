# Streams that could not upload stopped the offload of others

A model suspected it from the code, and another reproduced it in the simulation: while the store refused the objects of some streams, a stream with no failure never offloaded.

**Cause.** A broker has 32 upload buffers, and a stream held up to 16 for as long as its uploads were retried.

**Fix.** Once its oldest upload has failed three times and another stream waits, a stream drops its uploads, and makes one at a time until one is stored. It reads the dropped
entries again. If 32 streams of one broker fail, they still hold every buffer.

A related lead, that a refused deletion stops the refresh of a descriptor, no longer holds by reading: `ArchiveMaintenance` refreshes it beside the run, and each new run stores it first.

**Test.** `FailingUploadTest.offloadsAStreamWhileOthersHaveABacklogThatCannotBeUploaded`.

`offloadsAStreamWhile32OthersOfItsBrokerCannotUpload` is expected to fail. The case with 31 passes.
