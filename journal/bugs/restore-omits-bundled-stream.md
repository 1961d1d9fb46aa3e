# `verify` and `restore` omitted a stream that only bundles had

A model found it on real processes (`bucket/restore-omits-bundled-stream`). A stream was created in an outage of the object store, and moved to a broker with 1,300 quiet streams.
Both commands exited with 0 and did not name it, although the bundles had 88 of its acknowledged records.

**Cause.** `StoredStream.findLastDescriptors` looked for streams in descriptors, objects and markers, but not in bundles. And a later owner stored the descriptor only with its offload permit, while its records went into bundles at once.

**Fix.** `verify` and `restore` both list streams through `BundleBucket`, which now supplies the ids of its parts. That also gives the right last stream id. An owner stores the descriptor of a never offloaded stream as soon as that has a record, so the stream keeps its name.

Not chosen: a part that waits for the descriptor. A refused descriptor would then keep the records out of the bucket too.

**Cost.** One PUT and one listing for each takeover of a stream with records and no watermark.

**Tests.** `BundleFaultTest.verifiesAndRestoresStreamThatOnlyBundlesHave` and `namesStreamThatChangedItsOwnerBeforeItsDescriptorWasStored`. The random runs had too few streams to pace any, so the pacing rate is now in `BrokerTuning`, and `RandomBundleTest` draws it.
Without the fixes of the bundles, it failed on 18 of 20 seeds.
