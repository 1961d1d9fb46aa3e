# A restart ended `history_unreadable` while the object was still corrupt

The journal had noted it, and a model reproduced it in the simulation: after a restart of the brokers, the status had no problem until the sampling scan came to the object again.

**Cause.** Findings were only in memory.

**Fix.** A finding gets an empty marker under `.unreadable/`. Every 5 s, a stream's owner checks the marked ranges that it has no finding of, and deletes the markers of those that
pass. A marker says only where to look, so no conclusion from a failed read is stored.

**Cost.** Up to one listing every 5 s on each broker. The status lacks the problem for the first seconds after a restart.

**Test.** `UnreadableHistoryTest.reportsCorruptionInALongHistoryAgainAfterARestart` and `deletesTheMarkerOfARangeThatIsGone`.

## Related limits that remain

These are from reading. `HEALTHY` is defined by commits, offload and nodes, and says nothing about objects that no check has reached.

| Limit | Why it breaks no promise |
|---|---|
| The content scan is a sample, and snapshots are not scanned | The manual states both, and `verify` reads all of them. A read or load never returns damaged data. |
| `verify` cannot see that the last objects are missing | It has only the bucket, and prints the `END_OFFSET` that it has checked. The brokers' scan knows the watermark, and reports that range: `reportsAnObjectThatNobodyReadsUntilItReturns`. |
