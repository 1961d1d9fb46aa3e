# The hottest producer's limit started late

When all servers became four times slower at the peak, that producer's accepted writes became unknown. A model had [found the cause and a fix](../late-routes.md#the-margin-of-admission-when-all-servers-are-slow), but a change to the simulator then made the test pass on its one seed.
It failed again, with 58 unknown writes, as soon as a change to the relay altered the trace.

**Cause.** The producer judged its backlog by its commit rate, which falls to its much lower share once the other producers queue too.

**Fix.** For the start of an overload, the rate counts up to twice the share.

**Test.** `PeakFailureTest.commitsEveryAcceptedWriteWhileAllServersAreSlow`, unchanged. Its case of a fourfold slowdown also passed on seeds 1 to 10. The simulator still has its limit on the time of one read.
