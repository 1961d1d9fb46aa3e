# `local stop` stopped nothing after a clock step

A model tester found it on real processes of 68925da. After an emulated step of 5 s, it printed "stopped" for ten processes that
kept running.

**Cause.** The JDK derives a process's start time from the boot time, which moves with the wall clock.

**Fix.** The recorded pid also counts as the node if its last argument is the node's configuration file. That needs no new file,
so it works for a cluster that is already running.

**Test.** `ClusterStopperTest.terminatesItsOwnProcessAfterAClockStep`. It fails without the fix.
