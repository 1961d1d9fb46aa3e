# The documents contradicted each other

A model that listed the documents' promises found twelve pairs of statements that disagreed. Another read the code behind them, and ran nothing.

**Cause.** Each fact was stated in two places, and one of them lacked a condition.

| Subject | What holds | Fix |
|---|---|---|
| SIGTERM | `ServerCommand` allows a controller 20 s, and other nodes 3 s. A shorter wait would lose the quorum in a rolling restart. | The command line's page says so. |
| A controller's restart while another is down | A clean stop with two witnesses resumes. A crash does not. | The README has the stronger statement. |
| Timestamps | They decrease only at `stream reset-timestamps`. | The manual was right, and the Javadoc of `RecordHandler` omitted the reset. |
| Outcome queries | A query can end an epoch, so `Permissions` requires `append`. A retention deletes the entry that has the offset. | The guarantee names both conditions, as the pages on security and retention did. |
| Commands beyond the fault model | `accept-older-metadata` can lose records. It follows two bad controller disks, which the model excludes. | The fault model lists it. |
| The owner under overload | Saturated disks or processors can change it. | None. The promise stands, and the [bug is open](../../docs/known-issues.md). |
| An offload backlog | The scheduler permits more than the stream's rate. No scheduler can drain a backlog through a link that is slower than the stream. | The architecture names that condition. [Aborted transfers](transfer-timeouts-waste-link.md) are a separate bug. |
| Exit code 3 of `snapshot store` | It means that the store did not commit. | [In the product.](committed-snapshot-reported-refused.md) |
| `DeleteObject` | Brokers also delete snapshots and markers. | The requirements list them. |
| A shared bucket | It works once each cluster has its object in `.clusters/`. | The deployment's page has the stronger statement. |
| `RESTORE` and `CLOSED` | `RESTORE` also follows an accepted loss. A client aborts its producers with `CLOSED` only after an internal error. | The manual was right, and the Javadoc less exact. |
| `fromTime` | A reader with events also gets those between that time and its first record. | The client's page has the stronger statement. |

The steps of a bucket move now also name the problems to ignore, with `object_store_failing`.

**Test.** None. `scripts/check-docs` checks only links and names.
