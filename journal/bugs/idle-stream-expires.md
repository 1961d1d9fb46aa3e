# An expiry rule deleted an idle stream's state

A model tester applied a rule that was longer than the retention. It deleted the only checkpoint, the descriptor and the evicted producers of an idle stream, and `restore` omitted the stream.
An adopted empty bucket also never got an idle stream's checkpoint.

**Cause.** The checkpoint was copied from the bucket at intervals that doubled without a limit, and pages only after an offload.

**Fix.** `CheckpointRefresh` appends a checkpoint after half the retention, and when the scan finds the last one unreadable. That offload makes `PageCopier` run. The descriptor has its own timer.

**Cost.** An idle stream with a retention writes small objects at least hourly. The events of a stream without records now expire too. `ProducerEvictionTest` required that an idle stream never copies a page; it now requires that between two refreshes.

**Test.** `ExpiryRuleTest`.
