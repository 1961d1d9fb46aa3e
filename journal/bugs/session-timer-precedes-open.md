# A session timer ran before its open had committed

A model tester found it by reading. In the simulation, syncs that hung for 1.2 s gave a new producer `SESSION_TIMEOUT` directly after `OPENED`.

**Cause.** The timer started when the open was ordered, but a client sends heartbeats only after the answer.

**Fix.** It starts at the commit, and again at each answer to a retry of the open.

**Cost.** None.

**Test.** `LiveSessionTest.startsTimerOnlyWhenOpenHasCommitted`.
