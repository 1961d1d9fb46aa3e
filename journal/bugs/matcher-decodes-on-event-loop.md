# The example matcher decoded its snapshot on the client's thread

Found by a model tester, on real processes.

**Symptom.** The open of a matcher with a snapshot of 42 MB stalled its client for 3 s, which ended another shard's session.

**Cause.** `thenCompose` ran the array's allocation and the decoding on the thread that completes the client's futures.

**Fix.** Both run on `Matcher.Options.snapshotExecutor`, by default the common pool. The simulation replaces it to stay deterministic.

**Cost.** None.

**Tests.** `ExampleVenueTest.decodesASnapshotOnItsExecutor`.
