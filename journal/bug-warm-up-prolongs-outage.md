# The last target's warm-up prolonged a total outage

A model tester found it on real processes of 68925da. After a power loss everywhere, the last zone's target finished its warm-up
while every takeover waited for it.

**Cause.** Only a node of another zone that was not up counted as an outage.

**Fix.** An incomplete takeover counts too. The cost is that an unrelated move during a warm-up can end it early. A stream that
stalls without a takeover, as with a full disk in another zone, still does not end it.

**What failed.** The incomplete takeover alone did not help on real processes: no takeover starts while the ensemble cannot be fenced. So an
owner that is down or has restarted counts too. Only the real-process reproduction covers that condition.

**Test.** `OutageWatchTest.needsTheTargetThatATakeoverWaitsFor`. It fails without the fix.
