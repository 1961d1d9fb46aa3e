# `accept-loss` waited for a refused deletion

A model tester denied `DeleteObject`, and accepted a loss in a stream with expired records. It never resumed.

**Cause.** The takeover waited for the sweeps that follow a descriptor.

**Fix.** It waits only for the descriptor. So does the periodic refresh of a descriptor.

**Cost.** None.

**Test.** `BlockedDeletionTest`.
