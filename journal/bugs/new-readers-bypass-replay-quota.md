# A new reader for each page bypassed the replay quota

A model opened a reader, polled once and closed it, in a loop. It read 130 times its quota. A subscription charged an entry, sent it, and only then waited, so each new one got an entry whatever the debt.

**Fix.** An old entry waits *before* it is sent, through `LogCursor.Visitor.admitEntry`. A waiter pays when its turn comes, so the next one sees the debt although the entry still needs a fetch, and only one entry overdraws the quota.
A new subscription queues behind the waiters. Only an old entry between the reader's start and the stream's last record waits, so another reader's debt delays no new record of a reader at the end.

**Rejected.** Pausing each new subscription during a debt would stop tail readers. Deciding before the fetch needs the entry's age, which is unknown outside the cache.

**Cost.** The first entry is fetched before its wait, and again if that exceeds 2 s. A reader that starts at a quiet stream's last old record waits for its turn.

**Tests.** `QuotaTest.limitsAClientThatOpensAReaderForEachPage` and `letsOneEntryOfManyReadersOverdrawTheQuotaAndDelaysNoTailReader`.
