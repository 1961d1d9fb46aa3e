# A burst of opens blocked the client's thread

Found by a model tester. 8,000 concurrent `openProducerAsync` calls delayed another producer's result by 3.9 s, and its session
timed out. Closing 16,000 producers took 3 to 4 s.

**Cause.** `SessionTable` copied or scanned all participants at each change. The fix for cancelled opens had made that four passes per open.

**Fix.** A set and a counter. The list for iterations is copied only when one needs it.

**Test.** `SessionTableTest`.

## The opens queued ahead of the writes

On cold servers and a starved machine, 8,000 concurrent opens still failed one to four writes of another producer, with the client of 68925da too.

**Cause.** Each open sends three requests, on the connection of the writes, and repeats each through another broker after 250 ms.

**Fix.** `OpenQueue` runs 256 opens at once. So that an unavailable stream or a slow disk fails no other open, each stream may always run one, and
none waits for more than half of its timeout. At a load average of 85 to 110, the tester's script failed in one run before, and passed in three
after. The longest write took 0.9 s instead of 1.7 s.

**Cost.** 16,000 opens took 3.7 to 7.6 s instead of 4.0 s. Those that still wait after 5 s start together, and can then delay writes as before.

**Test.** `OpenBurstTest`.
