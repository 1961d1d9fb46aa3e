# Deleted streams kept their turns for offload

A model found it on real processes (`bucket/deleted-streams-delay-offload`). After 6,000 short-lived streams, a broker's only stream waited over 45 s for its object.

**Cause.** `OffloadPacer` reserved a future time for each request, and nothing returned it when the stream was deleted or moved.

**Fix.** The pacer has a queue of the waiting requests, and grants permits to its head at each tick. An owner that closes leaves the queue.

**Test.** `BundleFaultTest.deletedStreamsDoNotDelayAnObject`.
