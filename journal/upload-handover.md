# One fault must not take the space of all streams

**A broker that cannot upload** filled the spill that all streams share; three cases of `UploadOutageTest` failed. Heartbeats now carry
an upload state. An idle broker has seen no failure, so moving streams to "any broker without one" would move them all in an outage of the
store. A destination must therefore have uploaded recently, and the leader asks for probes only while an owner is failing.

**Takeovers on full targets.** Barriers of queries used up the fixed reserve, after which owners changed without end (`RecoveryReserveTest`;
a permanent deadlock was not shown). A target now accounts for each stream's tail and checkpoints, and reports `EXHAUSTED` when only that is left.
Four cases of `FullTargetTest` relied on barriers to block a takeover. They now repeat takeovers until one blocks, with the same assertions.

**Controllers** overwrite a preallocated spare log and exchange the names, so a snapshot or restart needs no free space.

**A tail that only the third target holds** has no reserve on the other two, and a restart forgets every account. With WAL files of
256 KiB on two full file systems:

| Tail | Result |
|---|---|
| 0.5 MiB | Writes resume with the object store, also after a restart of all targets. |
| 1 MiB | They resume without that restart, and do not with it. |
| 1.5 MiB | After the restart, they resume once a second target has more space. |
| 2.5 MiB | They do not resume with more space either. A takeover sends the tail at once, and it exceeds the free part of a `wal_size` of 3.75 MiB. |

This is open. Dropping entries that two authoritative replies lack would not help after a restart. The tail needs a bound that
follows the members' free WAL. A first version of the test passed with any size: its burst became one entry, which no target accepted.

**A third copy that does not fit** was expected to suspend producers until its stall timeout of 5 s. It rejected no write
(`RepairSpaceTest`): the full member causes a roll, which makes the copy obsolete within 0.2 s.
That was luck. With a preallocated WAL, both members became full 1 ms apart, so the preferred ensemble was unchanged and the roll was
abandoned. The copy stayed for 1.6 s, and writes were rejected. `ChainRepair` now cancels a third copy and forces the roll itself.

**Open, from reading.** An idle broker whose puts alone are denied can get a stream until its first upload fails.
