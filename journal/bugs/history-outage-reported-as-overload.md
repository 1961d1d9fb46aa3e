# An outage rejected writes as `OVERLOADED`

A model tester found it on real processes, in 1 of 10 outages of about 2.7 s.

**Cause.** At a new epoch, the rule for a slow stream rejected a backlog that was nearly due, before the rule for an outage could.

**Fix.** The rule for an outage comes first, and the other one gives `UNAVAILABLE` too after an outage. The same writes are rejected.

**Test.** `OutageReasonTest`. It needs a client with a round trip of 60 ms, since the margin is twice the latency.
