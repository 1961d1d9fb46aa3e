# A command that timed out overrode a later, confirmed one

A model tester stalled two controllers' disks. `set-retention 15s` timed out, `set-retention forever` exited with 0, and then the first
took effect and deleted every record.

**Cause.** A command whose value equalled the applied state was answered from that state. It neither waited for the entry in flight nor raised the
version that refuses earlier commands. `undrain`, `move --unpin` and `prefer-zone --none` did the same, and so did every refusal: a delayed copy of a refused
`declare-lost` applied once the target was down.

**Fix.** A command is answered only when its stream or node has recorded a command after its base version. The rule has a new log record, since the
replay of an earlier log must give each change its original metadata version.

**Cost.** One Raft entry for a refused or redundant command, which can make a concurrent command fail with exit code 3.

**Not ordered.** `reset-timestamps` goes through the stream's log, and `declare-lost` of a controller needs no quorum. Neither sets anything that another command
sets, so a late one reverts none.

**Test.** `DelayedCommandTest`. The random runs' operator sends a command from before each confirmed unpin.
