# Abandoned cold queries blocked all outcome queries

A model tester found it on real processes of 68925da. During an outage of the object store, 64 queries of old writes made every
later query of the stream `UNAVAILABLE`.

**Cause.** The limit of 64 searches refused the newest, and a search ends only when it has its answer.

**Fix.** At the limit, a new search replaces the oldest of the newer 32, whose client retries. The older 32 always complete, so
there is no livelock and no timer. The cost is repeated reads with over 64 concurrent searches. The limit on searches for evicted
producers is unchanged.

**Test.** `ColdQueryTest`. It fails without the fix.
