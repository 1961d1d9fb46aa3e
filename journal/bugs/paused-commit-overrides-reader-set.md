# A paused commit still overrode `reader set`

A model tested the [earlier fix](paused-endpoint-reverts-commit.md) on real processes (`paused-commit-overrides-reader-set`). Two groups were at 100, and each had a commit of 200 in a paused endpoint. `reader set` moved them to 150 and 100. When the endpoint resumed, both were at 200, so their replays skipped records.

**Cause.** The connection compared only offsets, and admitted any stored one from its last offset up to the commit's. It also admitted a deleted row.

**Fix.** The connection remembers the row's commit time, which each change sets, and which `compareAndSetPosition` now returns. Any other time, or a missing row, closes the connection.
A loss also changes the row, so in a later history a missing or stale row counts as unchanged. Before it closes, the endpoint looks the history up again: the listing can have waited for a loss, and a new connection would not know the earlier epoch.

**Rejected.** The reader's epoch would need a further field in the public `NamedReader`.

**Cost.** After any change by another connection, or a commit with an unknown outcome that took effect, one commit is repeated on a new connection. A connection's first commit still has nothing to compare with, unless it has fetched the offset.

**Tests.** `KafkaGroupIT.overtakenCommitChangesNothing` and `overtakenCommitDoesNotRestoreADeletedGroup`. None covers the second lookup.
