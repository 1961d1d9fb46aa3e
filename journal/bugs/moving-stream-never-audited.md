# A stream that changed its owner often was never repaired

A model tester saw `replica_damaged` for 95 s on such a stream.

**Cause.** Each owner waited a whole audit interval, 10 s, before its first periodic audit. Only that audit replaces a damaged third copy.

**Fix.** An owner that finds a segment from before its predecessor's epoch audits after 625 ms. So the second change of owner at the latest leads to an audit.

**A failed attempt.** Without an exception for several replaced disks, a rolling restart onto wrong directories, with a change of owner at each step,
moved the backlog to those directories. That ends the [limit on replaced disks](../directory-identity.md).

**Tests.** `MissingDataTest.repairsReplacedDiskWhileOwnerChangesEveryThreeSeconds`, and `keepsRecordsWhenEveryMachineRestartsOnWrongDirectoryAndIsReverted` for the exception.

## Several new disks, and long copies

Two cases remained, which a model showed in the simulation.

| Case | Cause | Fix |
|---|---|---|
| Several targets have new disks | Each owner started the wait for a corrected directory again. | A target reports its uptime, and the wait ends when each new disk has run for the interval. |
| The copy outlasts each ownership | A new epoch makes an unfinished copy obsolete. | `CopyProgress` commits the synced part with `AdvanceCopy`, after 625 ms and then with backoff. The source starts later from then on, and its members trim the rest. |
| The same, for only a segment's last entries | The source would be in the chain twice. | They are copied from the end, in parts that double. |

A committed part cannot be discarded when a target [fills up](repair-copy-fills-targets.md). So only a segment that has outlasted a whole epoch is copied in parts, and `CopyProgress` stops at half of the free space.

**Cost.** One more segment for each owner that continues a copy, or about ten for a copy of the last entries. A variant in wire version 3 and controller log 4.

**Tests.** The cases of `MissingDataTest` whose names end with `EveryThreeSeconds`.
