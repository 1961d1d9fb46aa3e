# More active producers than rows evict each other

A model tester ran one stream without a fault, at about one write a second for each producer. With 9,500 producers, no write was rejected. With 10,100, 34% were rejected with `EPOCH_ENDED`,
beside about 4,700 evictions a second. All of 686,442 outcomes were true, and no record was repeated or reordered.

**Cause.** An open epoch needs one of 10,000 rows. Each evicted producer reopens at its next write, which evicts others. A write that is in transit when its epoch ends is rejected.

**Fix.** The owner evicts an open epoch only after 60 s without an open, a batch or a heartbeat, and every client now sends a heartbeat at least every 20 s. If too few rows qualify,
the open fails with `LIMIT_EXCEEDED`. The first entry had rejected a refusal, because crashed producers would fill the table for good. The heartbeat tells them from idle ones.

| Other option | Why not |
|---|---|
| Count only batches as a sign of life. | An idle producer would lose its row to a new one, and its next write would be rejected. |
| Ask the followers for their sessions when the table is full. | It needs a new message, and a cut-off zone's producers would look dead at once. |
| Evict any number of rows. | With 9,999 live producers, each one-off job would add a page, and every checkpoint lists every page. A page now has at least 500 rows. |

With real processes and 10,000 records a second, 2,000 further opens then caused no failed write among 60,062.

**Cost.** One heartbeat in 20 s for each producer. After a change of owner, a table that is full of crashed producers refuses new names for 60 s.

**Test.** `LiveProducerLimitTest`. The older tests of eviction set the idle timeout to zero, so every epoch counts as silent, and their assertions are unchanged.
