# A reader from a time skipped all records after a reset of the timestamps

Found by a model tester, on real processes.

**Symptom.** A reader started at a future timestamp and delivered that record. After `stream reset-timestamps` it delivered
nothing more, while its offset advanced and its state was `CAUGHT_UP`.

**Cause.** `ReaderHandle` compared every entry with the start time, which is equivalent to a start only while timestamps never decrease.

**Fix.** The first record or event at or after the time ends the comparison. A reader with tags had a second form of the bug: one
selection could cover omitted records on both sides of a reset, with the later timestamp only. The broker now ends a selection at a reset.

**Cost.** None. The fix is in the client, so clients of 68925da keep the bug.

**Tests.** `FutureTimestampTest.deliversTheRecordsAfterAResetToAReaderFromATime` and `startsAReaderFromATimeAtARecordThatItsTagsOmit`.
