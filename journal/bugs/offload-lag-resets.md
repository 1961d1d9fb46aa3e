# The offload lag started at zero after a restart

A model found it by reading the code. The age of the oldest record that is not offloaded fell to zero when the owner restarted during an outage.

**Cause.** `OffloadLag` knew only the timestamps of records that this run had cached.

**Fix.** If an owner's statistics had to guess, it reads that record in the background. So only the first sample after a restart is too low.

**Test.** `StatisticsTest.keepsTheOffloadLagAcrossARestartOfAllBrokers`.
