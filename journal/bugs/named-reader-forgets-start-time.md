# A resumed reader forgot its future start time

Found by a model tester, on real processes.

**Symptom.** `consume --from-time T` with `--reader` or `--position-file`, restarted before `T`, printed earlier records.

**Cause.** Until a record reaches the time, the start is an offset and a filter. Only the offset was saved.

**Fix.** The row and `ReaderPosition` hold the time until the position has passed the first entry that reached it. Keeping it for longer would skip the records after a reset of the timestamps. Applying the options' time again at each open was rejected, because a restart with "now" would then skip the backlog.

**Cost.** 8 bytes in each row, from feature level 6 on; until then a name stores no time. The text of such a position has a new form, which 0.5.0 refuses.

**Tests.** `ReaderStartTest.resumesTheWaitForItsStartTime` and `dropsItsStartTimeAfterItsFirstRecord`.
