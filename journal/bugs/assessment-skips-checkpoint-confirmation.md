# `accept-loss` did not repeat a misrouted copy of the checkpoint

A model found it by reading, and a simulation confirmed it. The object at the watermark was lost or corrupt, and the put of the checkpoint's copy reached another bucket. The targets then discarded the checkpoint, and the takeover never ended.

**Cause.** The confirmation covered only the entries after the watermark, so an idle stream had none at all. A failed confirmation also did not repeat the copy.

**Fix.** The confirmed range starts at the copy. Its first object must start exactly there, so a corrupt object that ends at the watermark does not count. A copy that is not confirmed is made again.

**Test.** `AssessmentFaultTest.repeatsMisroutedCopyOfCheckpoint`.
