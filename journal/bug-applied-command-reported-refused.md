# An applied command was reported as refused

**Found by** a model tester, with two targets that could not write. `set-retention 1s` was applied and expired records, another command replaced it, and the first then exited with 3.

**Cause.** The controllers refuse a retry after a later command, and cannot tell whether an earlier attempt was applied. A lost answer always opened that window. Since a
confirmation waits for the targets, it lasts as long as their fault.

**Fix.** The client reports that refusal as `UNAVAILABLE` if it has sent another attempt.

**Cost.** A command that lost a race after a retry exits with 5, although it may have changed nothing. Clients of 68925da still report the refusal. So does any client if its stream was
deleted meanwhile, or if a lagging controller applies both commands before it answers the only attempt.

**Test.** `DelayedCommandTest.reportsAppliedAndSupersededCommandAsUnknown`.
