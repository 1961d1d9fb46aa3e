# The copies of a lost target were not reported

A model tester suspected it from the code, and the simulation reproduced it. After `node declare-lost`, the status had no `replica_damaged` until the next audit, and lost it again at each advance of the watermark.

**Cause.** The check of the metadata skipped lost targets, and the owner cleared its finding whenever offload progressed or an audit started.

**Fix.** The status reports each lost member of a chain. The owner keeps a finding until its segment leaves the chain, or an audit finds it sound.

**Test.** `UnreadableCopyTest.reportsCopiesOfTargetThatIsDeclaredLost`.
