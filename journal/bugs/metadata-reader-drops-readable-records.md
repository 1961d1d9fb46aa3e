# A reader with metadata failed before its readable records

Found by a model tester, on real processes.

**Symptom.** `consume --json` printed 32 to 96 of the 100 records before a missing object, and named only that object's offsets.

**Cause.** Each failure discarded the entries that waited for their producers' names.

**Fix.** The failure follows those entries. If a name cannot be found, the error says from which offset on nothing was delivered. Only a deletion or a loss of the stream still discards them, since no owner is left to name them.

**Cost.** The failure waits for the lookups.

**Tests.** `MetadataReplayTest.deliversAllRecordsBeforeAnUnreadableRange`.
