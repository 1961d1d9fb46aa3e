# A write that raced its stream's end got no result

Found by a model tester that read the code.

**Cause.** A thread that had passed the producer's gate could read the generation after the stream's end had raised it. Its write
was then valid and was transmitted, after the epoch had reported its unknown writes.

**Fix.** After the end, each arriving write is rejected with `STREAM_ENDED`.

**Test.** `StreamEndRaceTest`.
