# The next writes of evicted producers were rejected

Found by a model tester, on real processes.

**Symptom.** 2,000 evicted producers each appended one record to an available stream, and about half were rejected as `UNAVAILABLE`.

**Cause.** Each reopen read and decoded the whole page of 2,000 rows for its one name, and the owner runs at most 256 such searches. The
rest outlasted their write timeouts.

**Fix.** A stream's searches share the read of a page, and it keeps the last two pages that were read.

**Cost.** Up to 4,000 more rows in memory, for a stream that has evicted producers.

**Tests.** `EvictedWritesTest` counts the reads. A version that only required the commits passed without the fix, since simulated decoding
takes no time.
