# Suspected bugs of readers and snapshots that break no promise

Models listed these from the journal and the code. A model checked each against the code and the manual. No behavior was changed, except for one message.

| Suspicion | Finding |
|---|---|
| A reader on a cut-off broker gets records of a deleted stream | It can get a late prefix of its own sequence, as P2 says. A subscription names its stream id and generation, so it never gets a successor's. A new open is refused: `StaleBrokerTest`. Ending the old reader in time would need [a lease](stale-brokers.md). |
| An open during an accepted loss ends at once | The open is concurrent with the loss, and takes effect before it. The handle then ends as any earlier one does, with the true cause. |
| A reader of missing data waits without an error | Only while a member is silent or the controllers have no quorum. The silent member may have the entries, and without a quorum they may have expired or moved, so `UNREADABLE` could be false. The subscription is reported as unavailable meanwhile. `UnreadableHistoryTest.reportsOnlyExpiryThroughABrokerThatHasMissedIt` requires the wait. |
| A raw subscription with an unknown stream id or an old generation gets no answer | The wire protocol specifies this, with a repeated `LookupStream` as the way to learn the cause. A broker cannot tell an unknown id from a stream that it has not heard of yet. |
| A killed `snapshot store` holds one of the stream's four names, and `snapshot list` does not show it | It does, for at most 1 hour or until that name's next store, as the manual says. The refusal claimed that the name had a snapshot; it now mentions stores in progress. |
