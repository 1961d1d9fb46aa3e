# A snapshot transfer timed out behind its own window

A model tester found it on real processes of 68925da. At 16 Mbit/s, a load of 80 MiB failed after 38 MiB.

**Cause.** A part's timeouts started at its request, and so included the wait behind up to 31 other parts.

**Fix.** Each successful response restarts the timers of the other calls on its connection. A first test in the cluster simulation
was dropped: it failed with connection resets, not with this timeout.

**Test.** `BrokerChannelTest.waitsBehindItsOwnCallsWhileTheyMakeProgress`. It fails without the fix.
