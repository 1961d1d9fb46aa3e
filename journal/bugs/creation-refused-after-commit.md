# A standby rejected a repeated command that had taken effect

A model found it on real processes (`standby/creation-refused-after-commit`). The answer to `stream create` was lost, a switchover followed, and the retry exited with 3 although both clusters had the stream.

**Cause.** The controllers refused the command as a standby before they looked for its nonce. `OperatorTransitions.changeStream` did the same for each change of a snapshot, so a repeated `snapshot delete` was rejected too; that was a lead.

**Fix.** Both first check whether the command has taken effect. The converse was wrong too: a creation that was refused during a handover could take effect from a delayed copy, once the handover was cancelled.
At feature level 6, a creation whose base version precedes the cluster's term is refused. Remembering each refused nonce would let a client fill the controllers' log.

**Cost.** A creation that overlaps a change of roles must be repeated.

**Tests.** `RoleChangeTest`.
