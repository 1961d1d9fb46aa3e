# `restore` took refused and deleted snapshots

Model testers restored a cluster after a store that was refused as fenced, and after `snapshot delete`. Each time, the new cluster loaded the snapshot that the old one did not have.

**Cause.** `restore` took any manifest for a committed snapshot. A manifest precedes the controllers' decision, and outlives a deletion until the sweep.

**Fix.** The broker stores a `commit` or `deletion` marker before it answers, and the owner does so again in case that broker fails. Deleting the manifest instead would lose against a delayed put.
The sweep keeps a replaced snapshot until its successor has a marker. Manifests of version 1 still count without one.

**Cost.** Two puts and two listings for each store or deletion. `snapshot delete` needs the object store to confirm. A store that was never confirmed can be missing from a restore in the following seconds.

**Test.** `SnapshotOutcomeTest`.
