# The last target's warm-up prolonged a total outage

A model tester found it on real processes of 68925da. After a power loss everywhere, the last zone's target finished its warm-up
while every takeover waited for it.

**Cause.** Only a node of another zone that was not up counted as an outage.

**Fix.** The watch asks the leader for the cluster's status, and any `UNAVAILABLE` verdict counts too. The cost was that an unrelated move [ended a warm-up early](handover-ends-warm-up.md).

**What failed.** Rules on the metadata alone, three times:

- An incomplete takeover: none starts while the ensemble cannot be fenced.
- Also an owner that is down: a stream can stall without either, as on a full disk.
- After a restart of all servers, the controllers change no metadata until they hear a target, and a target in its warm-up sends no heartbeat. A model
  tester measured 30 s to the first write, against 11.6 s on 68925da.

**Tests.** `OutageDetectorTest.needsTheTargetThatATakeoverWaitsFor` and `needsTargetOnlyWhileAStreamCannotCommit`.
