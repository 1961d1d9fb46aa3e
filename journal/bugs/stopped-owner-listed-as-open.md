# `stream list` showed `open` for a stream without a running owner

A model tester saw it on real processes after a full restart, while the status reported `stream_data_missing`.

**Cause.** The epoch stays while no broker can fence the ensemble. `StreamDescription.takeoverComplete` looked only at the epoch, and so described the owner's previous run.

**Fix.** It uses `ClusterMetadata.isServed`, as the status does.

**Test.** `ClusterStatusTest.describesNoCompleteTakeoverWhileNoBrokerCanReplaceRestartedOwner`.
