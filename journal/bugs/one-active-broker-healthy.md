# `HEALTHY` with one usable broker

A model tester found it on real processes of 68925da. After one broker was drained and another removed, the status was `HEALTHY`.
The loss of the third stopped all writes.

**Cause.** `too_few_zones` counted the zones of drained and lost nodes.

**Fix.** It counts only active nodes, for targets too.

**Test.** `NodeOperationsTest.reportsOneActiveBrokerBesideADrainedOne`, which fails without the fix.
