# One unreadable copy stalled `accept-loss`

A model tester found it by reading, and a simulation confirmed it. The assessment never ended, although another member had the entries.

**Cause.** `ChainSurvey.findHolder` returned the first holder again after each failed read.

**Fix.** It returns the holder with the fewest failed reads. A failed read still proves no entry absent, so the assessment waits for an only holder.

**Test.** `AcceptedLossTest.readsFromOtherMemberAfterFailedRead`.
