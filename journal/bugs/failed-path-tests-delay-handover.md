# Outdated path tests delay the handover from a throttled owner (open)

Seed 7100083 of the random simulation found it, and a model diagnosed it. An owner's uplink was limited to 46 kB/s, and no write was acknowledged from 0.7 to 5 s later.

**Cause.** A fault had ended a second earlier, during which both other brokers had failed the test of their path. A congested owner gives its streams only to a broker
that has passed that test, and a broker repeats it after a hold-down that doubles. The first one passed 4.1 s after the start of the new fault.

**No fix was built.** A test on demand would add padding while the cluster is congested, and ignoring a failed test would move streams to slow brokers.

**Test.** `FailedPathTestsTest.replacesThrottledOwnerWhileOtherBrokersHaveFailedTheirTests` is expected to fail. The same fault 20 s after the first one is handed over in 2.4 s.
