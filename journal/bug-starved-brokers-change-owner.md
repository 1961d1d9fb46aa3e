# Severe CPU starvation changes the owner

Open. It was a known issue without a test; a model measured it in the simulation.

| Paused, after a mean run of 300 ms | Mean pause | Changes of owner in 30 s |
|---|---|---|
| All servers, four seeds each | 80 or 120 ms | None |
| The same | 160, 240 or 400 ms | One, in one seed of the four |
| Only the brokers, one seed | 400 ms | Nine |

**Cause.** The [adaptive timeout](adaptive-timeouts.md) grows to at most four times its value, which keeps a real failover within 5 s. The controllers cannot tell a longer
pause from a failure. No fix was tried, and the single changes were not traced.

**Tests.** `StarvedMachinesTest.keepsTheOwnerWhileAllBrokersAreSeverelyStarved` is expected to fail. `keepsEveryAcknowledgedWriteAndResumesAfterSevereStarvation` passes.
