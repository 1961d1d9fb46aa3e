# An applied command was reported as refused

**Found by** a model tester, with two targets that could not write. `set-retention 1s` was applied and expired records, another command replaced it, and the first then exited with 3.

**Cause.** The controllers answered from the current metadata, which does not show whether a superseded command was applied. A retry, a lagging controller or a deletion of the stream
gave a refusal.

**A first attempt** made the client report that refusal as unknown after a retry. It missed clients of 68925da, deleted streams and lagging controllers, and is removed.

**Fix.** `CommandHistory`, a part of the replicated state, keeps the last 1,024 commands that took effect. Their copies succeed and change nothing. A refusal of an older command becomes `UNAVAILABLE`.

A model found three refusals that were not final, by reading:

| Refusal | A delayed copy applied after | Now |
|---|---|---|
| No such node | The node's registration | A command from before the registration is refused. |
| The limit of streams | A deletion | Streams that were deleted during the command count. |
| A broker's denial of a right | Another broker, or an earlier attempt, had the right | The client reports a denial only if every attempt got one. The same holds for each refusal of `reset-timestamps` and of a controller's `declare-lost`, which the controllers' log does not order. |

One controller could also accept `declare-lost` of a peer while the other refused it. The broker now asks all with `CheckControllerLost` first, and reports a later refusal as unknown.

**Cost.** A field in the snapshot of controller log 4, of about 25 kB.

**Not covered.** A client of 68925da reports the denial of any attempt.

**Tests.** `DelayedCommandTest`, `OperatorCommandTest`, `CommandOutcomeTest` and `NodeOperationsTest.appliesRefusedDeclarationOnNoController`.
