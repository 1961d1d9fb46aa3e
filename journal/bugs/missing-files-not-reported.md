# Missing files were reported late

A model tester found it on real processes. After `accept-missing-files`, the status stayed clean for up to 7 s, so the runbook's gate let an operator stop the next target.

**Cause.** A target reported only corruption that its own run had read. Damage that a start or an earlier run had found waited for the owner's audit.

**Fix.** A target reports `replica_damaged` while a chain lists it for a segment that is not intact. With recorded damage and no metadata yet, it reports it too.

**Test.** `DamageScopeTest.reportsMissingFileFromItsStartUntilItsSegmentLeavesTheChain`.
