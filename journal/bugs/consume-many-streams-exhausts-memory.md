# Hundreds of readers exhausted a client's memory

Found by a model tester, on real processes.

**Symptom.** `consume` of 560 streams ran out of direct memory before its first record.

**Cause.** Each reader prefetched at least 2 MiB from its open on.

**Fix.** A reader that opens beside 64 others has a minimum of 64 KiB, so the minimums of 4,096 readers add up to under 384 MiB. Its window still grows with its consumption. An equal share of a budget was rejected, because the credit that earlier readers have granted cannot be taken back.

**Cost.** Such a reader needs more round trips for the first 100 ms of a burst. Each reader can still hold one entry beyond its window, so thousands of streams with entries of megabytes need more memory.

**Tests.** `ManyPrefetchesTest`.
