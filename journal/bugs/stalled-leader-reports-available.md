# A leader that committed nothing reported every stream as available

**Found by** a model tester, who restarted all nodes except the targets. No write committed, but `orderbus_stream_available` and `orderbus_cluster_node_up` were 1, so no critical alert had its condition.

**Cause.** Both came from the metadata, which shows a failure only once the leader commits it. A leader commits nothing while no target confirms it, while it has older metadata, or while two controllers' disks hang.

**Fix.** During `metadata_commits_stalled`, the nodes' conditions count, as without a leader. A stream that no broker serves is `stream_unavailable`, and a node that does not report is not up.

**`stream list` and `stream describe`** still said `open`, and `describeCluster` and the status's table called a dead node up. The broker now turns a client's `DescribeCluster` into `ObserveCluster`,
to which the leader adds the nodes that its failure detector finds down or restarted. The broker applies only the committed part, and marks those nodes as down in its answer, so clients of 68925da
get the fix too. The read needs no further round trip. In the status, a node's state is `unknown` while commits are stalled and its reporting contradicts the metadata.

**Rejected.** Refusing the read would also fail lookups and the loads of snapshots. Fetching the conditions with each description would add a wait for any silent controller.

**Cost.** `describeCluster` can show a node as down one commit before `node remove` accepts that.

**Tests.** `StalledCommitsTest`, and `ClusterViewTest.showsOnlyReportingNodesAsUpWhileCommitsAreStalled`.
