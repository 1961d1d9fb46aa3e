# A stream that changed its owner often was never repaired

A model tester saw `replica_damaged` for 95 s on such a stream.

**Cause.** Each owner waited a whole audit interval, 10 s, before its first periodic audit. Only that audit replaces a damaged third copy.

**Fix.** An owner that finds a segment from before its predecessor's epoch audits after 625 ms. So the second change of owner at the latest leads to an audit.

**A failed attempt.** Without an exception for several replaced disks, a rolling restart onto wrong directories, with a change of owner at each step,
moved the backlog to those directories. That ends the [limit on replaced disks](directory-identity.md). So such a stream still needs an owner that lasts for the interval.
A copy that takes longer than each ownership does not finish either.

**Tests.** `MissingDataTest.repairsReplacedDiskWhileOwnerChangesEveryThreeSeconds`, and `keepsRecordsWhenEveryMachineRestartsOnWrongDirectoryAndIsReverted` for the exception.

`repairsTwoReplacedDisksWhileOwnerChangesEveryThreeSeconds` and `repairsSlowReplacedDiskWhileOwnerChangesEveryThreeSeconds` are expected to fail. Both faults are repaired under one owner.
