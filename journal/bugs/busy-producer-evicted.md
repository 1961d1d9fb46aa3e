# Eviction ended a busy producer's epoch before idle ones

A model tester found it on real processes. One producer without a session timeout wrote every 2 ms, beside 10,100 idle ones with a timeout. It was
evicted, and 141 of its writes were rejected. The manual promises that only the longest-idle epochs end.

**Cause.** Having a session timeout ranked before idleness. That rule has a reason: such an epoch is known to be alive, and its end cancels a gateway's orders.

**Fix.** The rule applies only within the longer-idle half of the table.

**Test.** `EvictionOrderTest`. Its second case keeps the rule's purpose.
