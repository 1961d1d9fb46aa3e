# One fault must not take the space of all streams

**A broker that cannot upload** filled the spill that all streams share; three cases of `UploadOutageTest` failed. Heartbeats now carry
an upload state. An idle broker has seen no failure, so moving streams to "any broker without one" would move them all in an outage of the
store. A destination must therefore have uploaded recently, and the leader asks for probes only while an owner is failing.

**Takeovers on full targets.** Barriers of queries used up the fixed reserve, after which owners changed without end (`RecoveryReserveTest`;
a permanent deadlock was not shown). A target now accounts for each stream's tail and checkpoints, and reports `EXHAUSTED` when only that is left.
Four cases of `FullTargetTest` relied on barriers to block a takeover. They now repeat takeovers until one blocks, with the same assertions.

**Controllers** overwrite a preallocated spare log and exchange the names, so a snapshot or restart needs no free space.

**Open, from reading.** A tail that only the third target accepted can exceed the others' reserves. A restart forgets the account.
An idle broker whose puts alone are denied can get a stream until its first upload fails.
