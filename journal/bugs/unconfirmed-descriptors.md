# A descriptor, tombstone or manifest reached only another server

The model that fixed [the split of objects](alternating-copy.md) found the first two in the simulation. A later one found the manifest by reading.

**Symptom.** Behind an endpoint with two servers, the bucket lost expired or deleted objects without the key that explains it, so `verify` and `restore` found a gap. A stream could
lack its name, and a restore could lack a committed snapshot.

**Cause.** These puts were trusted. A proven listing needs a key beside the object, and readers of `CLUSTER/streams/` expect no other keys there.

**Fix.** `ConfirmedPut` puts, advances the generation, and runs an `ObjectProof`: it copies the object and the marker under a new prefix, and one listing must show both. If the server with the
marker lacks the object, the put is repeated. That precedes each deletion for a retention or a deleted stream, a stream's first watermark, and the continuation after an accepted loss.
A manifest is confirmed by a listing, as the parts are. A deleted stream can record a generation, since no other may remain.

The periodic refresh of a descriptor, and the tombstone of a repeated sweep, stay plain puts: the bucket has the key by then. A stream that has never uploaded an entry has an unconfirmed descriptor.

**What failed.** A confirmation at the stream's creation cost one more generation for each stream. It now shares that of the first upload. And a model tester deleted a new cluster's only stream before it had
recorded the bucket. The check of an unrecorded bucket did not look for the tombstone's generation, and refused the bucket
(`BucketFaultTest.offloadsAfterTheOnlyStreamWasDeletedBeforeItRecordedTheBucket`).

**Cost.** Two copies, a listing and two deletions for each. Expired objects are deleted two round trips later, those of a deleted stream three, and a snapshot's commit takes two more.
A deletion of objects now needs the controllers.

**Test.** In `AlternatingEndpointTest`: the three `deletesNo...` cases, `advancesNoWatermarkWhileOnlyAnotherServerHasTheStreamsName` and `restoresASnapshotWhoseFirstManifestReachedAnotherServer`.
