# Heartbeats stayed on a stalled path

A model tester set `failure_timeout: 2s`, and cut the other brokers from the owner. Live producers timed out, although they could reach the owner.

**Cause.** Heartbeats have no answer and use one broker, which stays ready until its link times out.

**Fix.** After two heartbeats without an acknowledged write, the client sends `RenewSession`, which the owner answers. Without an answer by the next heartbeat,
it sends that through the first six brokers of the route. An owner whose targets are silent confirms nothing, because it may have a successor.
Suspending the session instead would have stopped writes on a path that is only slow.

**Cost.** Four requests per session timeout for an idle producer. Clients of 68925da lack this fix.

**Test.** `LiveSessionTest.keepsSessionsThroughFaultWithLongFailureTimeout`.
