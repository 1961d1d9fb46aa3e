# A watermark advanced on a marker that another server had

A model found it by reading, and the simulation confirmed it. If the endpoint sent a marker's put to a copy of the bucket, the watermark passed the last marker of the cluster's server.
A later loss of the stream's last objects then looked like an unfinished upload.

**Cause.** `WatermarkWriter` took the acknowledgement of the put for proof.

**Fix.** A marker is a copy of the generation that its objects' confirmation creates. Only the cluster's server has that source. The copy runs beside the
confirmation's listing, so it adds neither a request nor a delay.

**What failed.** The first fix kept the put, and gave it the [confirmation](unconfirmed-descriptors.md) of a descriptor. That added five requests to each marker, and one to the
watermark's lag. `SlowStoreTest` then saw 18 watermarks instead of over 20, and two cases of `BacklogReadTest` exceeded 900 ms.

With the copy, `BacklogReadTest.watermarkLagFallsBelow900MillisUnderLoad` missed its 5 s. On twelve seeds it needed 4.17 to 5.47 s before the change, and 4.29 to 5.21 s after it, although
a stream now listed every 250 ms instead of every 500. So the test had no slack, and up to 1 s of that time was the wait for a broker's next check of the bucket. Until its first verdict, a
broker now repeats a failed check after 200 ms, and the twelve seeds need 2.77 to 4.11 s.

**What remains.** A complete copy of the bucket that is made between the new generation and the marker's copy, two consecutive requests, can take the marker. The stream's next offload replaces it. For an idle stream, see a [later fix](new-copy-takes-watermark-marker.md).

**Test.** `WatermarkMarkerTest.advancesNoWatermarkOnAMarkerThatOnlyACopyOfTheBucketHas`.
