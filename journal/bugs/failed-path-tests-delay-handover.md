# Outdated path tests delay the handover from a throttled owner

Seed 7100083 of the random simulation found it, and a model diagnosed it. An owner's uplink was limited to 46 kB/s, and no write was acknowledged from 0.7 to 5 s later.

**Cause.** A fault had ended a second earlier, during which both other brokers had failed the test of their path. A congested owner gives its streams only to a broker
that has passed that test, and a broker repeats it after a hold-down that doubles. The first one passed 4.1 s after the start of the new fault.

**Fix.** At first none was built. Since the [links are measured](../link-measurement.md), the test that a late owner requests of another broker also ends that broker's own failure.

**Test.** `FailedPathTestsTest.replacesThrottledOwnerWhileOtherBrokersHaveFailedTheirTests`. The same fault 20 s after the first one is handed over in 2.4 s.
