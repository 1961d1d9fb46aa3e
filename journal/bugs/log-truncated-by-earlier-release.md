# One start of 0.1.0 truncated all three controller logs

**Found by** a model tester, who upgraded from 0.1.0 and then started 0.1.0 once. Its controllers logged `torn or corrupt`, and
rewrote their logs without everything since the upgrade. None of 4,000 acknowledged records was readable afterwards.

**Cause.** The log had gained record types under format version 3, and nothing tied a schema to its version.

**Fix.** The log has version 4, the manifest version 3, and the wire version 3. The schema of each released version is a committed
file, and any difference from it needs the next version. Clients of wire version 2 are still served: `Version2Responses` removes the
variants that they cannot decode.

**Cost.** The upgrade stops all nodes. Logs that 68925da wrote stay exposed to 0.1.0 until this release has started on them once.

**Tests.** `FormatVersionTest`, `WireVersionTest`, and `DataFixtureTest` with a fixture of 68925da.
