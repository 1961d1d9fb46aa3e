# A paused controller executed a revoked client's command

Found by a model tester. An administrator's `DeleteStream` waited in the socket of a paused controller. `rights revoke` exited with 0, the controller continued, and the stream was deleted.

**Cause.** A controller compared the broker's version with its own rights, which were stale, and only when the command arrived. The leader did not check a forwarded command.

**Fix.** A request keeps the version of its authorization, and `AdminRequests` compares it before each attempt. A forwarded proposal states the version of the follower's rights, and the leader drops a command with an older one.
A change of the rights also removes the queued commands. The leader plans each entry from the applied state, so no later entry holds a command with an older authorization.

| Rejected option | Why |
|---|---|
| A linearizable read before the follower forwards | The proposal can be delayed after the read. |
| Comparing the command's base version in the state machine | The client chooses that version, and keeps it when it retries. |

**Cost.** A command that overlaps a change of the rights can get `UNAVAILABLE`, and its client repeats it. Each proposal has one more field, `rightsVersion`. A controller of 0.5.0 neither states nor checks it.

**Test.** `RevokedCommandTest`, which failed for each of the three controllers. The removal of queued commands has no test of its own, and the random simulation does not check this combination.
