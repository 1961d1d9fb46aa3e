# A restored stream without its continuation stays unavailable, and `verify` calls it intact

A model tester found it on real processes, with and without [the new origin after lost objects](lost-tail-after-origin.md). A restored cluster lost all of a stream's objects under its own prefix, and accepted
the metadata that `restore` had written. The stream got a second origin and stayed unavailable, although the earlier cluster's objects were intact. `verify` exited with 0, and `restore` with 10.
Once the objects were put back, the cluster was healthy within 2 s. No record was lost besides those objects.

**Cause, by reading.** The restored watermark is after the continuation, so `LossAssessment` does not store that again, and ends the new origin at a checkpoint that no object has.
`BucketVerifier` does not extend a stream's end to its last origin's.

**Fix.** A continuation is a pure function of its origin, so `ContinuationWriter` stores it again wherever a takeover misses it: before a later origin, and at the first takeover after a restore.
The review proposed to do that in `LossAssessment`, which would have covered only `accept-older-metadata`, and not `accept-loss` or a loss before the first takeover.
The search for an origin's last object listed only the cluster's own prefix, and now lists that of the origin. [`StreamEnd`](../stream-end.md) ends no stream before its last origin, or before a restore's continuation.

**Tests.** `LostContinuationTest`. Its original case also loses ten offloaded records, which the targets' watermark now reveals. So that stream waits until the operator puts them back or deletes the marker.
