# Severe CPU starvation changes the owner

Open. It was a known issue without a test; a model measured it in the simulation.

| Paused, after a mean run of 300 ms | Mean pause | Changes of owner in 30 s |
|---|---|---|
| All servers, four seeds each | 80 or 120 ms | None |
| The same | 160, 240 or 400 ms | One, in one seed of the four |
| Only the brokers, one seed | 400 ms | Nine |

**Cause.** The [adaptive timeout](../adaptive-timeouts.md) grows to at most four times its value, which keeps a real failover within 5 s. The controllers cannot tell a longer
pause from a failure. A trace of 20 runs found 42 changes. In 41, the owner was paused: for 180 to 310 ms before two nodes had been seen
late, or for 620 to 1,000 ms. The longest stall was 1.4 s with paused brokers, and 3.1 s with all servers paused.

**Tried and failed.** A limit of twelve times left 1 to 3 changes instead of 7 to 12, but the longest stall rose from 1.4 s to 2.5 s: the
changes shorten the stalls. The first ones remain with any limit, since they precede the evidence, and a silent owner must be replaced within 500 ms.

**Tests.** `StarvedMachinesTest.keepsTheOwnerWhileAllBrokersAreSeverelyStarved` is expected to fail. `keepsEveryAcknowledgedWriteAndResumesAfterSevereStarvation` passes.

## The strict forms of the process tests

`ContentionIT` had become isolated, and all workloads had been limited to two processors for each JVM. These runs were at a load average of 100 to 145 on 32 cores:

| Workload | JVMs | Result |
|---|---|---|
| `contention` | Default | Three of three refused no order, and kept the owner |
| `contention` | Two processors | One of two refused 12,152 orders, with a stall of 1.2 s |
| `lossy-link`, `single-link-cuts` | Default | Passed, once each |
| `rolling-restart` | Default | Failed: the servers took up to about 15 s to start, so the schedule stopped a second zone too early |

Each limit that a producer reached in those five contention runs came from a rule of 68925da, and none from `limitSevereOverload`.
In the failed run, the traced producer's backlog needed 1.1 s to drain, so its backpressure was right.

`ContentionIT` now uses default JVMs. It stays isolated, and the other workloads keep two processors: several default clusters at once were not
tried, and their result depends on the machine. `SharedCoresTest` runs twelve producers on descheduled servers in the simulation.
