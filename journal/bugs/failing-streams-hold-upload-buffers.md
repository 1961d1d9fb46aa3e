# Streams that could not upload stopped the offload of others

A model suspected it from the code, and another reproduced it in the simulation: while the store refused the objects of some streams, a stream with no failure never offloaded.

**Cause.** A broker has 32 upload buffers, and a stream held up to 16 for as long as its uploads were retried.

**Fix.** Once its oldest upload has failed three times and another stream waits, a stream drops all its uploads, and makes one at a time until one is stored. It reads the dropped
entries again. A first fix left each stream one buffer, so 32 failing streams still held them all.

In an outage every stream fails, and the streams would take the buffers from each other several times a second, each time with a read from the targets. So a stream that has
dropped its uploads takes only a free buffer for a hold-down of 1 s, which doubles up to a minute. The end of an outage frees buffers, so no stream then waits for its hold-down.

**Cost.** While 32 other streams still fail, a stream whose own failure has ended waits up to a minute.

A related lead, that a refused deletion stops the refresh of a descriptor, no longer holds by reading: `ArchiveMaintenance` refreshes it beside the run, and each new run stores it first.

**Tests.** `FailingUploadTest.offloadsAStreamWhileOthersHaveABacklogThatCannotBeUploaded`, `offloadsAStreamWhileOthersOfItsBrokerCannotUpload` and
`offloadsAStreamThatHasFailedWhileOthersStillFail` fail without the fix. `exchangesBuffersRarelyDuringAnOutageAndOffloadsAllAfterIt` guards the hold-down.
