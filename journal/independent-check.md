# The independent check

## Problem

The rig's checker and the simulation's checker were written together with the product, so they can share its wrong
assumptions. The `audit` module was written from the requirements, the manual and the public client API, without
reading either checker, the rig's load generator or the servers' logic. It reuses only the rig's machines, network,
object store and server configuration. [docs/audit.md](../docs/audit.md) describes the run and each check.

## What is promised to a client

| Promise | Source | Check |
|---|---|---|
| An acknowledged write is never lost or moved, even after power loss everywhere | P1 | `DURABILITY` |
| Each producer's writes appear once, in send order; sequences count its committed records | P1, P2, `ProducerPosition` | `EXACTLY_ONCE`, `SEND_ORDER` |
| Offsets are gapless, and every reader sees a prefix of one sequence, with the bytes that were sent | P2, client.md | `READER_PREFIX`, `INTEGRITY` |
| Timestamps never decrease in a stream | `RecordHandler` | `TIMESTAMP_ORDER` |
| A batch commits atomically, with its cursor | client.md | `ATOMIC_BATCH`, `POSITION` |
| A rejected write never commits, nor does one without `handleTransmit` | P4, client.md | `REJECTION_IS_FINAL` |
| An unknown write gets a final outcome, which any process can query and which never changes | P5 | `OUTCOME` |
| Every accepted write has a first result within 2 s, in send order | P4, client.md | `ANSWER_TIME`, `RESULT_ORDER` |
| Opening fences the previous instance and returns its sequence and cursor; a delayed open fences nobody | client.md, architecture.md | `FENCING`, `POSITION` |
| A producer with a cursor cannot skip an output | client.md | `CURSOR` |
| The end offset covers everything committed before the call | `OrderbusClient` | `END_OFFSET` |
| The minority side is refused | P4, F1 | `MINORITY_REFUSAL` |
| Writes resume within 5 s of the loss of a broker, target, controller, zone or the object store | P3, F1, F2 | `WRITE_PROGRESS` |
| Writes, tail reads and failover do not wait for the object store | P6, F2 | `WRITE_PROGRESS`, `READ_PROGRESS` |
| The cluster recovers without an operator | P3, controller.md | `NO_FAILURE` |
| Ack p99 and p99.99; fair backpressure under overload | P7, F3 | not checked |
| Ownership does not flap | F4 | only through stalls |
| A five-minute outage with a capped WAL; `NO_SPACE` | F2, storage.md | not checked: outages last up to about 10 s |
| A failover shorter than the write timeout rejects nothing; the time limit of `close`; the CLI's exit codes and prefix rule | client.md, cli.md | not checked |

**Fault model.** Any number of crashes, pauses, power losses and partitions, plus one lost, corrupt or rolled-back disk
until it is repaired. Two such disks at once, and a restored memory snapshot, are outside it.

**Limits.** A restarted controller takes no part until both others answer, and there is no failover without two
controllers. A takeover that cannot prove the tail leaves the stream unavailable. A record is at most 1 MiB, and a batch
65,535 records and just under 2 MiB.

## Choices

- **One reference.** Everything is compared with one read of each stream after a last total power loss. Comparing
  readers only with each other would miss a loss that all of them share.
- **One unbuffered write per event, on a tmpfs.** A killed client then leaves its exact `handleTransmit` ids, and its
  successor queries them as a real gateway would.
- **Starvation is evidence, never an exemption.** Each client records how late a sleeping thread wakes. A missed limit
  prints those delays and fails anyway.
- **Recovery between episodes.** Otherwise "within 5 s of a single fault" has no meaning. After a lost disk the next
  episode also waits for offload, which keeps the run inside the fault model.
- Seeds 1 and 2 exempted a cut zone until the cluster had recovered. That could hide a slow return, so from seed 3 on
  the exemption ends at the heal.

`CheckerTest` has 37 histories with a violation, at least one for each kind, and four correct ones.

## Runs

About 1,600 writes/s, on 18 cores shared with other builds at a load average of 13 to 99. Times are maxima in ms.

| Seed | Commit | Duration | Episodes | Committed | Unknown | Queries | Answer | Write stall | Read stall | Scheduling delay | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | before 3c9986d | 60 s | 6 | 89,606 | 1,250 | 1,824 | 1,562 | 2,449 | 1,470 | 233 | 0 |
| 2 | 3c9986d | 240 s | 20 | 336,170 | 3,125 | 5,698 | 1,751 | 3,826 | 2,384 | 485 | 0 |
| 3 | dbeb96d, since rebased as ac5bff6 | 270 s | 23 | 412,605 | 1,180 | 3,285 | 1,498 | 1,349 | 1,191 | 233 | 0 |

After the last product fix, seed 4 ran for 180 s on `baseline`: 286,762 writes sent, 157 unknown, 1,058 queries, answers
within 1,496 ms, a longest write stall of 1,625 ms, and no violation.

Seed 2 has two brokers and two targets per zone, and ran under the higher load. The cause of its 3.8 s stall was not
investigated.

## Findings

1. **P4 does not hold to the letter.** It allows unknown only for a write transmitted before the cut *began*. Writes
   sent up to 781 ms after a cut were unknown, because a client cannot detect a silent cut at once. `guarantees.md` says
   "before a cut was detected", and the workload format allows up to `max_refusal_time`. The audit allows 1 s.
2. **Power loss on real processes did not reveal a missing `O_DSYNC`.** I expected a build with the simulation's planted
   bugs `wal-not-synced`, `quorum-of-one` and `outcome-not-final` to fail after two total power losses. It passed (seed
   1, 20 s). The likely cause is that an `O_DIRECT` overwrite reaches the loop device at once, and that device has no
   volatile cache to lose. So only the simulation tests that sync. The unmodified targets do have it: `fdinfo` of each
   open WAL file showed flags 0150002, which include `O_DSYNC` and `O_DIRECT`.
3. **Outcome queries of old writes are slow.** About 1,000 sequential queries of one stream took 73 s after a restart.
   Probably each old committed write needs a search of the object store. No limit is promised for this.
4. **The audit does fail on a broken product.** The same planted build, with only zone cuts drawn, failed in its first
   episode: 102 `MINORITY_REFUSAL` violations, two `TIMESTAMP_ORDER` violations, and a broker that exited. That run also
   showed a weakness of the report: a run that ends early has no final log, so every write counts as lost.

## After the relay

`scripts/audit` passed with seed 11 for 3 minutes on `ffd0d34`, and with seed 12 for 2 minutes on `e2646bb`. The longest
write stalls were 561 and 507 ms.
It passed again with seed 31 for 2 minutes on `042c984`, with a longest write stall of 507 ms.
With `--tls`, it passed with seed 42 for 2 minutes on `f3fd10d`, with a longest write stall of 742 ms. It does not exercise the operators' commands, retention or tags.
It passed with `--tls` and seed 53 for 2 minutes on `9a491de`, with a longest write stall of 549 ms.

## The check of 0.5.0

A model that had written none of the product read each change as it landed, and then built cases on real processes with TLS. Its clients
recorded each write with its send time, and each read. The record was compared with the final log. The machine was shared, at load averages of 50 to 480.

| Promise | Case | Commit | Result |
|---|---|---|---|
| Nothing that a client sends after `rights revoke` or `rights apply` is served | Producers, readers, stream creations and Kafka clients, while a broker or zone is cut off, paused, cut from the controllers, or restarts first with old rights | 55b1d5f0, as it was before a rebase | **Failed** for Kafka clients. Held on 6b9a9adf. |
| An upgrade is rolling, and old clients work | 0.4.0 to 0.5.0, with crashes and a rollback in the mixed state, and clients of 0.3.0, 0.4.0 and 0.5.0 | The same | Held: 344,647 records, stalls of at most 428 ms |
| A client of two clusters gets no stale answer | The primary under another name, paused or unreachable; a standby that has not joined | 55b1d5f0 | **Failed** for the empty standby. On de60e80e, a starved run gave no wrong answer, but three of its commands timed out, and it did not finish. |
| Revocations survive a change of roles, and a failback exports what it discards | Two switchovers, a promotion beside a running primary, and a failback | 55b1d5f0 | Held: every acknowledged record was in the log or the export |
| A Kafka batch is stored once, and earlier epochs are fenced | 1,200 new, repeated, delayed and gapped batches at two endpoints, with 8 crashes, against a model | 55b1d5f0 | Held |
| Spread readers see the log, a replay quota holds, and a restart can rely on `/ready` | 41 readers through crashes, a pause, a cut, an added group and a restart of the controllers and targets | 55b1d5f0 | Held: stalls under 1 s; 4 MB at 200 kB/s took 27 s |
| A deleted stream stays deleted | 5,600 deletions while the owner's zone and the standby are away, then a restart | de60e80e, a6b8eafa | Held after the heal. That run was cut short before the restart. In the earlier run, the lists, outcomes and `verify` held after it too, and the check of the successor's records was itself wrong. Neither run proved that a tombstone was dropped. |
| `restore` has the records of quiet streams | 900 streams, a broker's crash, then the loss of the cluster; a corrupt bundle | a6b8eafa, de60e80e | Held: all 31,500 writes were accounted for. `verify` of the corrupt bundle ran only on the second commit, and reported it. |
| P1 to P5 at the venue's peak | Seven faults in 70 s: an owner's crash, pause and stop, a target's power loss, an object store outage, the leader's crash and a zone's cut | f845fc24 | No safety violation in 50 million orders. **A stall of 6.7 s missed the limit of 5 s**; see below. |
| The audit's checks | `scripts/audit --tls` | de60e80e | Passed with seed 9173 for 2 minutes: 225,540 commits, and a longest write stall of 132 ms |

Three of the four bugs came from reading, and all four are fixed:

1. A Kafka endpoint renewed its lease at a broker that was cut off, and appended through another. So a revoked client traded until the heal.
2. [An empty standby posed as a primary](bugs/empty-standby-poses-as-primary.md).
3. [A standby's feed stayed at the wrong broker](bugs/feed-at-reused-address.md). The random simulation found this one.
4. The quota's allowance for batches in flight had not grown with the send window.

The same model fixed the second and third, so those two fixes have had no independent tester.

**The stall at the peak.** The killed controller was started 5.4 s before the zone's cut, but under that load it accepted connections only 1 s after it.
So the two faults overlapped, and a controller that has crashed [needs both others](../docs/guarantees.md#conditions). No owner changed until the heal, and the majority side had about 870,000 orders rejected.
The other six faults rejected nothing. The run was not repeated with other times, so this check has not shown P3 for a zone's cut alone at the peak. Steal time was 0.29 cores, and disks were emulated.
An earlier run, on 76dfcb26, shows nothing: it had 11 cores of steal time and two other test clusters beside it, rejected orders before any fault, and did not finish its final read.

**The earlier reproductions.** Only 27 of the 109 scripts ran, on a6b8eafa, 55b1d5f0 and 6b9a9adf, and all 27 passed: all of producers and histories, and some of failover and restore.
The harness of recorded histories timed out in its setup on the starved machine. A model also read this release's changes to existing tests, up to ca61bb3f, and found no weaker limit.

Not checked on real processes: overload and admission, the drain of a broker with late routes, thousands of producers, and containers.
