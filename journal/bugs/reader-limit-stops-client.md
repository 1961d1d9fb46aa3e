# Reader 4,097 broke all connections of its client

Found by a model tester. The reader opened, and a producer of another stream then had no commit for 19 of 20 s.

**Cause.** A broker closes a connection with more than 4,096 subscriptions or 16,384 producer sessions. The client counted
neither, and repeated them on the next broker.

**Fix.** The open fails with `LIMIT_EXCEEDED`, for a producer before it fences its predecessor. Pending opens and ended epochs
count as sessions.

**Cost.** A client can no longer spread more readers than that over several brokers.

**Test.** `FaultyCallTest.refusesMoreReadersThanOneConnectionCarries`. The limit for producers has no test.
