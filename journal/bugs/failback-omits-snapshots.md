# A failback removed a snapshot without exporting it

A model found it by reading. The manual told the operator to load such a snapshot first.

**How it showed.** The old primary had committed a snapshot that the standby had not copied. `cluster failback` exited with 0, and the snapshot was gone. The records cannot rebuild it once those before it have expired.

**Cause.** The export had only records.

**Fix.** The command also writes the snapshots of each exported stream to `FILE.snapshots`, and syncs them before it discards anything. A fenced cluster commits no further snapshot.

**Rejected.** A refusal would leave only a full copy, since a fenced cluster takes no deletion. For the same reason, a snapshot that is unreadable or corrupt is named on standard error, and does not stop the command.
Exporting only the snapshots that the promoted cluster lacks would need a new message, and that cluster can replace its own at any time.

**Cost.** One download of each snapshot, and its space on the operator's disk. A caller of `Admin.failBack` must load them itself, as it must read the records.

**Test.** `StandbyIT`. The case of an unreadable snapshot has none.
