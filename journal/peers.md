# Peers on the rig, and the floor

A latency ratio against a peer means something only if both have the same load, checker and durability, and if the
peer is well tuned. Earlier figures for the peers had no matcher and no reader.

All numbers below are single runs of `hot-stream.yaml` cut to 6 or 8 s after a 7 s warm-up, on 14 cores, while other
builds (load average 45 to 80) used the remaining cores and the same disk. They found defects in the adapters. They are
too noisy to rank close settings, and they are not the comparison: `scripts/compare-peers` on an idle machine is.

## The floor

The probe runs inside the rig's own process. A thread enters a probe host's network namespace just to create a socket,
so no JVM starts, and no selector can name the probe. One sample is three round trips and one write in sequence, and
the total is a percentile of the samples' sums: a sum of two p99 values would overstate the floor and flatter every
system. The cost is 53 writes and 316 datagrams per second.

The floor's p99 also shows when to discard a run: it ranged from 3.9 to 40 ms during these.

## Does an acknowledgement follow a sync on a majority?

- **Aeron 1.49.3, from its sources.** `RecordingWriter.onBlock` calls `force` before `RecordingSession.record` advances
  the recording position, which is the member's append position. `ConsensusModuleAgent.updateLeaderPosition` commits the
  minimum of the quorum's position and the leader's own, and the service sees only committed messages.
- **Kafka 4.4.0, from its bytecode.** `appendAsLeader` and `appendAsFollower` share `UnifiedLog.append`, which flushes
  before it returns once `unflushedMessages` reaches the flush interval. A follower's next fetch, which reports its end
  offset, follows that return.

Neither was tested with `power_loss`.

## Aeron Cluster

A cluster has no streams, offsets or readers, so the adapter must add them. For readers there were three designs:

| Design | Cost |
|---|---|
| Egress from the leader's service | The leader sends every record once per reader, and history still needs a store. |
| The service writes its own file | Doubles the bytes on the disk that the log syncs. |
| Bounded replay of the local member's log | Each reader repeats the deduplication, from position 0. |

Only the third was built: it adds no disk write and no cross-zone packet, and history and tail are one path.

| Step, at full rate | Ack p50, p99 (ms) | Read p99 | Floor p50, p99 | Finding |
|---|---|---|---|---|
| Pre-touched 64 MiB log terms (low rate) | no leader | | | Followers timed out joining the log, at load average 110. Smaller or sparse terms elect a leader. |
| 16 MiB terms | 120, 2063 | 1887 | 2.7, 6.0 | My defect: an offer that meets a term rotation returns `ADMIN_ACTION`, and the service dropped that acknowledgement. |
| Retry that offer | 7.5, 17.7 | 882 | 3.0, 7.9 | A follower lost the log during the warm-up, and its reader lagged by 4 s. |
| Sparse 64 MiB terms, 4 MiB window | 7.7, 67.8 | 595 | 3.3, 40.4 | Wrong guess: the term length was not the cause. |
| The same, batch interval 200 µs | 5.6, 12.8 | 14.2 | 2.6, 5.0 | No loss this time. |
| `fc=min`, batch interval 200 µs | 6.2, 28.7 | 28.5 | 2.6, 8.9 | The leader no longer overruns a slow follower. No loss in any later run. |
| **`fc=min`, batch interval 50 µs** | **6.0, 12.6** | **13.8** | 2.7, 5.6 | Chosen. The two intervals are within the noise. |
| `fc=min`, 200 µs, one network thread per node | 10.2, 62.1 | 63.5 | 2.6, 10.0 | Worse. |
| The same, with network, consensus and service threads yielding | 38.5, 132 | 134 | 2.3, 7.1 | Nine busy threads starve the rest on 14 cores. |
| Chosen settings, rate factor 0.5 | 4.9, 10.6 | 11.7 | 2.4, 3.9 | |

An ack is about 2.1 times the floor, as expected from two round trips for a remote producer. Killing the leader at
5,000 orders/s stalled for 2.7 and 3.2 s in two runs, with no safety violation.

## Kafka

The leader syncs once per produce request, inside the append, so 13 producers wait for each other. Transactions would
add round trips and offset gaps. The checker needs a matcher's outputs in order but not adjacent, so the adapter uses
none.

| Step | Ack p50, p99 (ms) | Output p50 | Finding |
|---|---|---|---|
| 2 MiB batches, full rate | 106, 197 | 6013 | One batch per acknowledgement caps the matcher at half the order rate. |
| 12 MiB for the matcher and 1 MiB for orders, full rate | 192, 403 | 1567 | Still draining the warm-up's backlog; the last seconds had an ack p50 near 110. |
| The same, emulated syncs of 0.5 ms (not durable) | 115, 200 | 278 | So the real disk is not the main cause. |
| The same, real disk, rate factor 0.5, two runs | 937, 2388 and 112, 343 | 5186 and 244 | The first never recovered from its warm-up. |

These are two or more times the 53 ms measured earlier at 200,000 records/s on an idle machine without a matcher, and
Kafka was not profiled. Untried: fewer I/O threads, a sparser index, fetching from followers, and a warm-up of 20 s.
Killing the leader at 1,500 orders/s stalled for 5.0 s, with no safety violation.

## Emulated storage

`--emulated-sync-micros` reuses the library behind `slow_disk` on a tmpfs. With 2,000 µs, the floor's write measured
2.38 ms on the loaded machine, because a sleep wakes late. It models no bandwidth limit, so it favors large writes.
