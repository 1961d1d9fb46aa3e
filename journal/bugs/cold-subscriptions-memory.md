# Subscriptions behind the cache exhausted a broker's memory

A model tester found it on real processes of 68925da. 2,000 subscriptions waited for one object. When it arrived, the broker
exited with `OutOfMemoryError`.

**Cause.** Each cursor copied what it fetched, from an object or a target, and no budget counted the copies.

**Fix.** `FetchBudget` bounds the copies of all subscriptions to 32 MiB, of which paused ones get half. Past it, a result is
dropped before the copy, and the retry is charged to the background scheduler. Shared slices were rejected because they would pin
evicted objects, and a reservation before the fetch because reads from targets would then wait for the object store. The cost is
repeated reads once more than 32 to 128 readers of a broker catch up at the same time.

**Test.** `ClientLimitsTest.boundsMemoryOfManySubscriptionsBehindTheCache`, for targets and for objects. Both fail without the
fix.
