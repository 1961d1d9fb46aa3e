# `node drain` of a lost target never ended

A model tester found it on real processes. After `declare-lost`, `node drain` waited for its whole `--wait` and exited with 7, although the target had no stream.

**Cause.** Two fixes met. The command [needs the problem `node_drained`](drain-reports-drained.md), and the status gave only `target_lost` for a target that is
[both drained and lost](drain-and-loss-undo-each-other.md).

**Fix.** The status reports both.

**Test.** `NodeOperationsTest.keepsBothDrainAndDeclaredLoss`.
