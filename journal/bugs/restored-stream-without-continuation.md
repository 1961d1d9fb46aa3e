# A restored stream without its continuation stays unavailable, and `verify` calls it intact

A model tester found it on real processes, with and without [the new origin after lost objects](lost-tail-after-origin.md). A restored cluster lost all of a stream's objects under its own prefix, and accepted
the metadata that `restore` had written. The stream got a second origin and stayed unavailable, although the earlier cluster's objects were intact. `verify` exited with 0, and `restore` with 10.
Once the objects were put back, the cluster was healthy within 2 s. No record was lost besides those objects.

**Cause, by reading.** The restored watermark is after the continuation, so `LossAssessment` does not store that again, and ends the new origin at a checkpoint that no object has.
`BucketVerifier` does not extend a stream's end to its last origin's.

**Open. No fix was tried.**

**Tests.** `LostContinuationTest`: two cases are expected to fail, and the third shows the workaround.
