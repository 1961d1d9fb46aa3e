# A burst of opens blocked the client's thread

Found by a model tester. 8,000 concurrent `openProducerAsync` calls delayed another producer's result by 3.9 s, and its session
timed out. Closing 16,000 producers took 3 to 4 s.

**Cause.** `SessionTable` copied or scanned all participants at each change. The fix for cancelled opens had made that four passes per open.

**Fix.** A set and a counter. The list for iterations is copied only when one needs it.

**What remains.** On cold servers and a starved machine, 8,000 concurrent opens still failed one to four writes of another producer. The
client of 68925da failed one there too. The opens probably queue ahead of the writes; that was not isolated.

**Test.** `SessionTableTest`.
