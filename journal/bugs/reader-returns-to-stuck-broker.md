# A reader returned to a broker that could not fetch

A model tester cut the two brokers of a reader's zone from the object store. A replay got 23 of 100 MB in 45 s, with 37 disconnects.

**Cause.** A subscription was `AVAILABLE` until a background step had started its first fetch. The reader tests the better brokers every second, and left the working one on that status.

**Fix.** A subscription whose first entry is not cached is available only once it has read that entry. One without credit fetches nothing, so a reader with a full prefetch tests no broker.

**Cost.** A reader that is not polled stays on its current broker.

**Test.** `ReaderBrokerChoiceTest.staysAwayFromBrokersThatCannotFetch`.
