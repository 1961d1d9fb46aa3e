# A named reader whose name was lost skipped records

Found by a model tester, on real processes.

**Symptom.** `consume --reader drop-copy --from-end` had committed offset 15, and a promotion or restore cut the stream at 10. After 20 new records, the same command started at 30, without an error or a lag. A commit of the lost instance was answered with "opened by another instance".

**Cause.** A name exists only in its stream's log, so the loss removed it, and the open took it for a new one.

**Fix.** Take two runs in which the same entries survive, and the same open arrives: in one the name was lost, and in the other it never existed. No server can tell them apart, so both get one answer, and it must be safe for the lost name.
The owner therefore refuses, with `DATA_LOST`, to create a name by an open that starts beyond the lowest resumed offset. It accepts the starts that skip nothing in any history: the first retained record, a position of this generation, and a future time.
The check is in the owner, so it covers older clients too. A commit whose epoch precedes the generation gets `DATA_LOST`.

| Rejected | Why |
|---|---|
| Start at the cut | A new reader from the end would get months of old records. A lost one would not learn that records which it had processed are gone, and one that skips by offset would drop their successors. |
| Complete a name's first open only once it is offloaded and copied | Readers could not start while the bucket or the standby is down. |
| An option "must exist" | The default would stay wrong. |
| Refuse only for some time after the loss | A reader can be down for longer. |

**Cost.** On a stream that has ever had a loss, a new name that starts at the end needs `reader set`, or `fromPosition`. A lost name that starts `fromStart` repeats records, without an error. A stream that is deleted, or lost as a whole, and created again has no resumed offset: its names are new, and start where their options say.

**Tests.** `LostReaderNameTest`, for all three kinds of loss.
