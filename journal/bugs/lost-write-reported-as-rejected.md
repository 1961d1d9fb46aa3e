# A lost write was reported as rejected

A model found it on real processes.

**How it showed.** After `accept-loss` or `restore`, the outcome of an acknowledged write changed from committed to rejected, or to "no such epoch". A gateway would send an order again that has traded.

**Cause.** `OutcomeResolver` considered only the origins of promotions.

**Fix.** It treats every origin alike. A write that the stream lacks fails with `DATA_LOST`, unless its epoch was opened in the current generation.

A search for other instances found one in a running producer. After an outage it closes its epoch, and 200 ms later rejects the unknown writes above the answer's last sequence. If that answer came from the next generation before a lookup had ended the route,
it rejected a lost write. With 200 streams, whose lookups are less frequent, that happened at 2 of 10 times of the heal. The owner now answers the close of an earlier generation's epoch with `DATA_LOST`, which older clients handle too.

**Rejected.** Keeping "rejected" for an epoch that had ended before the loss: the log's summary of an epoch does not say how it ended.

**Cost.** A write that was truly rejected before the loss also gets `DATA_LOST`.

**Test.** `LostWriteOutcomeTest`, and `RecoveryRun` with the planted bug `lost-write-rejected`.
