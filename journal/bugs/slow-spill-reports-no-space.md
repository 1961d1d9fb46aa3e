# A slow spill was reported as a lack of space

A model found it in the simulation, with saturated disks and a small WAL. Writes got `NO_SPACE` although spill had space.

**Cause.** The space level and the rejection of entries counted only free WAL files.

**Fix.** A target whose WAL is `LOW` while spill has space reports the level `SPILLING`. Without two members above it, the owner and its followers suspend the producers as
`OVERLOADED`. Control entries and the records in flight use the remaining files, and beyond those `DeferredEntries` holds them back. Such a target ranks below a healthy one, but stays a member beside others that are as slow.
The client also rejected a backlog as `UNAVAILABLE` if it was due at the end of such a suspension.

**What failed.** The first fix held entries back before the level became `LOW`, and counted a spill that freed no file for 2 s as full. That kept the false `NO_SPACE`.
Reporting `SPILLING` only after those 2 s failed too: the entries that had waited meanwhile overflowed the WAL, and the owner changed.
The level first counted only as congestion. A model tester showed that two hung spill volumes then kept their ensemble, and stopped writes beside idle targets (`movesToOtherTargetsOfTwoZonesWhoseSpillHangs`).

**Cost.** Two changes of server messages. Producers resume at the next probe after a file is free, within 100 ms by default.

**Test.** `SlowSpillTest`, with up to a minute for a file.
