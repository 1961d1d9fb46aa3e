# Controllers on old directories forked the nodes' metadata

**Found by** a model tester, who followed the runbook's remedy that risks nothing. The brokers then kept a deleted stream, showed
each other as down, and stopped offloading.

**Cause.** Until they heard a target, old controllers committed changes to nodes, under versions that the newest log had used for other
changes. Nodes merged both, since a version was only a count.

**Fix.**

- A leader commits nothing until a target has confirmed its metadata. It changes no stream until targets of two zones have: with one
  outdated target, a test created a stream with a used id, which overwrote a descriptor in the bucket.
- Each leader skips a random number of versions before its first change, and the log keeps these skips. So a version identifies its
  history, in the field that heartbeats and manifests had already. A node with an unknown version gets no update, and stops all commits.

A hash of the history would detect a fork too, but a controller would need the hash of every past version.

**Cost.** After a restart of the controllers, commands to nodes need one running target, and commands to streams need two, or the
others declared lost. Each leadership adds 17 bytes to the controllers' state.

**Tests.** `OlderMetadataTest.leavesNoTraceOfABackupThatRanBeforeTheTargets` and `detectsAForkThatAnOutdatedTargetHasConfirmed`.
