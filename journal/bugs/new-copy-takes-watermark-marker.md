# A new copy of the bucket took the last watermark marker (partly open)

A model found it by reading, and the simulation confirmed it. If the bucket was copied between a generation and [its marker](misrouted-watermark-marker.md), the copy could take the marker.
An idle stream never got another, so a later loss of its last objects looked like an unfinished upload, for good.

**Cause.** The copy has the generation too. Only a generation that is created after the marker tells the two servers apart.

**Fix.** A marker that stays the last one for 2 minutes gets that generation and a proof, as a descriptor does, and is stored again until the proof passes. A broker runs two such proofs at a time.
The takeover's `MarkerRepair` cancels it, since an operator may delete that marker.

Not chosen: the proof before each watermark. An [earlier attempt](misrouted-watermark-marker.md) added five requests to each marker, and missed the limits of `SlowStoreTest` and `BacklogReadTest`. It was not repeated.
The next generation cannot be a copy of the marker, which would prove it without a request, because all streams share one.

**Cost.** Five requests and a shared generation, once for each stream that becomes idle, or is idle at a takeover.

**What remains.** Until that proof, the bucket can lack the marker. A loss goes unnoticed if the last objects and the cluster are both lost within that time.

**Tests.** `WatermarkMarkerTest.storesTheLastMarkerAgainIfANewCopyOfTheBucketHasTakenIt`. `advancesNoWatermarkOnAMarkerThatANewCopyOfTheBucketHasTaken` is expected to fail.
