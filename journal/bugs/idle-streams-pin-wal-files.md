# Idle streams pinned WAL files

A model tester found it on real processes. With a small or full spill, 27 to 285 idle streams ended all writes with `NO_SPACE`. With enough spill, they kept up to three quarters of the WAL from hot readers.

**Cause.** An idle stream's last checkpoint is never trimmed. It pinned its WAL file until space was low, and then took a spill file of its own.

**Fix.** When a file with only such checkpoints is due for reuse, the target appends them to the WAL again. A repeated frame replaces the earlier one, also at a start.

Rolls of idle streams were not built: each cycle of the WAL would cost a Raft commit for each stream. Merged spill files would not help on a full file system.

**Cost.** Each idle checkpoint is written once in each cycle of the WAL.

**Test.** `IdleCheckpointTest`.
