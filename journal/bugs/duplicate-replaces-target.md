# A broker with a target's id replaced that target

A model tester gave a new broker a target's `node_id`. The status did not mention it. At the target's next restart the broker took its registration, and the other brokers crashed.
A second target would have replaced it too, and any duplicate's condition could hide the real node's problems.

**Cause.** Any live run replaced a registered one that was down, and the status kept the last condition for each id.

**Fix.** `DuplicateNodes` removes duplicates from the health reports and the status, and reports them. A run of another role is always one. A target with another disk stays one once it has
run beside the registered target. A second broker still registers when the first is down, since a broker holds no data.

A second model tester broke the first version twice: it forgot a duplicate that was briefly silent, and let a broker or target use a controller's id. Both are fixed.

**Cost.** A replacement target that started before the old one stopped needs a restart. The controllers remember a duplicate only in memory, so one that starts while the
registered target is down counts as that target with a new disk. So does one under a leader that has restarted since then.

**Test.** `DuplicateProcessTest`, and the random fault `DUPLICATE_PROCESS`.
