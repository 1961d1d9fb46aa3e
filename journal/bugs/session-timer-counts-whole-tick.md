# A session timer counted a whole tick

A model tester set `failure_timeout: 10s`. With no fault, live producers with a session timeout of 1 s timed out 16 times in 20 s.

**Cause.** Each tick of the broker, an eighth of `failure_timeout`, counted as silence even just after a heartbeat.

**Fix.** The timers have their own tick of 25 ms, and the first tick after a heartbeat does not count.

**Cost.** One more timer in each broker.

**Test.** `LiveSessionTest.endsOnlySilentSessionsOnTimeWithLongestFailureTimeout`.
