# Operators' commands that race

## Deletion

A deletion was one commit in the controllers, from which targets learned their fence. On e377bc5, `DeletionFenceTest` showed a
completed deletion, and then an acknowledgement from an owner that was cut off with two targets.

| Option | Result |
|---|---|
| A lease from the controllers | Safety would depend on clocks, and writes on the controllers. |
| The tombstone first, and the answer after a fence | After a timeout, a second command says "does not exist", and the name can be reused, while the old stream commits. |
| End the ownership, fence, then the tombstone | Chosen. Whoever sees the stream gone knows that it cannot commit. |

The first step freezes the chain. Every commit needs two members of its open segment, also during a roll, and earlier owners were
fenced before that segment was opened. So a fence on all members but one suffices. All brokers send it, since no broker may qualify
as an owner then. A target that is declared lost counts as fenced, as in a takeover.

The second step keeps the type id of the former command, so existing controller logs replay unchanged.

`accept-loss` and `move` need no change: the next owner fences before it reads, so it keeps whatever was acknowledged until then.

## `set-retention`

The command compared the limits in one read, and took its base version from a second one. On e377bc5, `RetentionRaceTest` replaced
another operator's 365 days with 30, without `--force`. `Admin.extendRetention` compares in the read that gives the base
version, and the controllers already refuse a command whose stream has changed since. A flag in the command would have changed the log's format.

From reading the other commands: `delete`, `accept-loss` and `declare-lost` need `--force` whatever the state is, and the conditions of `drain`,
`remove`, `move`, `accept-loss` and a target's `declare-lost` are decided by the state machine at the commit.
