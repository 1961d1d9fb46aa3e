# A leader that committed nothing reported every stream as available

**Found by** a model tester, who restarted all nodes except the targets. No write committed, but `orderbus_stream_available` and `orderbus_cluster_node_up` were 1, so no critical alert had its condition.

**Cause.** Both came from the metadata, which shows a failure only once the leader commits it. A leader commits nothing while no target confirms it, while it has older metadata, or while two controllers' disks hang.

**Fix.** During `metadata_commits_stalled`, the nodes' conditions count, as without a leader. A stream that no broker serves is `stream_unavailable`, and a node that does not report is not up.

**Open.** `stream list` shows the committed metadata, so it can say `open` meanwhile; `StalledCommitsTest` has that as an expected failure. No fix was tried. Refusing the read would also fail lookups and
the loads of snapshots. Fetching the conditions with each description would add a wait for any silent controller.

**Tests.** `StalledCommitsTest`, and `ClusterViewTest.showsOnlyReportingNodesAsUpWhileCommitsAreStalled`.
