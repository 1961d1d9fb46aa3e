# Thousands of producers recovered slowly

Found by a model tester. After an outage, 6,000 active producers of one stream took 9 to 10 s to recover.

**Cause.** Each commit that opened or closed a producer made the broker search the epoch of every session. The client also copied its
[table of sessions](open-burst-blocks-client.md) at each change.

**Fix.** The broker skips the sessions that are up to date with an open epoch. It still visits each.

**Result.** On real processes and a starved machine, 6,000 producers committed again 4 s after an outage of 3 s had ended.

**Test.** `ManySessionsTest`.
