# A throttled controller stayed the leader

A model found it in the simulation, once that could limit bandwidth. With the leader in a zone whose uplink carried 150 to 300 kB/s, an assignment took 2 s and more to commit, and each takeover needs two commits.

**Cause.** Raft messages queued behind the controllers' reports. Heartbeats kept arriving, however late, so no election started.

**Fix.** Controllers echo each other's tick counts. A leader transfers the leadership if its round trips exceed two failure timeouts, while that between the other two is under half of one. The first limit [later became one failure timeout](../bounded-controller.md#what-went-wrong).
If all links are slow, nothing changes.

**Test.** Three cases of `ThrottledZoneTest.resumesInHealthyZonesAfterOneHandover` fail without it.
