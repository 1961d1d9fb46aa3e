# `outcome --count` called a range committed that starts before its epoch

A model tester found it on real processes of 68925da. The command printed "committed: records 1 to 2" although sequence 1 belonged
to an earlier epoch.

**Cause.** The binary search ends at once if the last record is committed.

**Fix.** The command also queries the first record, which the owner refuses if it precedes the epoch. That costs one query.

**Test.** `StreamCommandsIT.refusesAnOutcomeRangeThatStartsBeforeItsEpoch`. It fails without the fix.
