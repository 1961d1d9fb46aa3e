# A standby cluster in a second region

[docs/standby.md](../docs/standby.md) describes what is built. This entry has the reasons.

## The problem

A model's trial as a new user copied the bucket to a second site and ran `restore`. At 200 orders/s, that lost 468 accepted orders on 45 streams, whose ends
were up to 5.6 s apart, because offload lags by up to 5 s. The cluster was healthy after 57 s, but every client needed a new certificate, and again for the way back. Retention and
preferred zones did not carry over. A venue's regulator asks for a loss close to zero, so the recovery point matters more than the time of the promotion.

## Decisions for replication

| Question | Options | Chosen, and why |
|---|---|---|
| What is copied? | Objects of the bucket; records through a client; committed entries | Entries. Objects lag by 5 s. A client's copy gets new timestamps and epochs, and loses the producers' state. |
| The standby's identity | A `cluster_id` of its own, with a second trusted id in each certificate check; or the same id | The same id. Certificates then work unchanged, and the incarnation already separates two clusters with one id, on the wire and in the bucket. The cost is that a standby's broker is trusted by the primary, and that metrics of both have one `cluster_id`. |
| Where does "standby" live? | The configuration; a field of `MetadataUpdate`; an attribute of each stream | An attribute, `Mirror`. The owner's role then changes with the stream's epoch, so the takeover fences the old role. The first stream decides for the cluster. A broker without the key `primary` still refuses writes. |
| The owner | A passive `Sequencer`; a state beside `Serving` | A state. Everything that orders an entry (checkpoints, barriers, session timeouts, page copies) asks for `Serving`, so later code cannot write to a mirror by accident. |
| Pull or push? | A long poll for each stream; a push with credit | Push. One poll of 4 MiB for each 60 ms is 70 MB/s, below the hottest stream (calculated). |
| Credit | For each stream, or for each connection | For each connection. 4 MiB for each of 4,096 streams has no bound that fits a broker. A stream that cannot commit stops its feed, so it holds no credit. |
| Waking a feed | In the commit, like a subscription; a scan on a timer; a one-time listener and a timer | The last. A commit pays one `isEmpty`, and once in 10 ms an insertion into a set. An idle feed costs nothing. |
| The primary's metadata | New messages; `DescribeCluster` with a base version | The existing command, on a link of its own: the admin queue refuses a request while its connection is full of entries. |
| A loss in the primary | Truncate the mirror; stop | Stop. The records beyond the primary's cut were acknowledged, and the standby has the only copy. |
| Crossing an origin | Copy the continuation; repeat the loss | Repeat it. `EndGeneration` starts the existing assessment, which offloads the tail and adds the same end, and every owner derives the same continuation. |
| The first retained entry | A hold on the primary's retention; a restart of the mirror | A restart, which needs no state in the primary. The oldest records are the next to expire, so a first copy of many streams would nearly always hit an expiry. Hence the phase `COPYING`, in which a restart needs no operator. |
| Snapshot ids | New ids; the same ids, recorded when copied; the same ids, recorded when they appear | The last. The sweep deletes any id that is below the last one and not listed, and copies finish out of order. So the mirror lists every live id of the primary as an upload at once. |
| A linearizable end offset | Skip the proof; ask the controllers | Ask them, since a mirror cannot append a barrier. |

Findings on the way:

- **The link slowed the primary's failover.** `AdaptiveTimeout` extends all timeouts up to fourfold when two nodes are late, and the standby's brokers counted as nodes.
  `Connection.markRemote` excludes them, and `jitterOfLinkDoesNotSlowFailoverOfPrimary` checks that: without it, ten cuts of 250 ms raise the factor to 3.9.
- **A lag from the last status is too low.** On a slow link, each status is true when it is sent, and says that the standby has everything. So `FeedClock` travels through the same queue, and dates it.
- **Expiry must wait for page copies.** The primary expires a page of evicted producers once its copy is offloaded there. The mirror follows only once it has offloaded as much.
- **A wrong guess:** I added a marker for deletions that keep their objects. No command sends such a deletion, and the sweep deletes them anyway, so I removed it.
- **A restart stores its descriptor before its proposal.** I tried to leave that to the next epoch, and seed 9 of the random simulation then found a gap in the standby's bucket.
- A checkpoint's `offloadedIndex` describes the primary's bucket. In the standby's bucket it can only make `verify` and `restore` ignore a watermark marker, and so call an unfinished upload a gap.

## Decisions for the promotion

| Question | Chosen, and why |
|---|---|
| One change for all streams, or a mark that each owner acts on? | A mark. A loss that starts in any state of a stream needs special cases for an empty chain. A serving mirror already ends its generation for the primary's origins, so the promotion is the same proposal. |
| Where is the mark? | At first in a tombstone, like the skipped ids after a loss of metadata. It needed no new field in `MetadataUpdate`. The term has replaced it. |
| The outcome of a missing write | `DATA_LOST` for every epoch of the old primary. An epoch's summary does not say whether the cut has ended it, and a false "rejected" makes a gateway send an order twice. The price is that a true rejection becomes `DATA_LOST` too. |
| Positions below the cut | They fail too, because a promotion changes the history id. To let them continue, a position would need the id of its last origin. |
| A running primary | A broker that it has answered within 2 s refuses. That catches the wrong address and the forgotten step, and proves nothing in a partition. |

A second model's review found that [a promotion waited for a target that was down](bugs/promotion-waits-for-target.md), and reproduced that [an abandoned restart misled `restore`](bugs/abandoned-restart-misleads-restore.md).

## The model

`spec/standby.pml` found one fault in my design of the switchover. The new primary's unfenced mirror owner copied the origin of a concurrent promotion of the old one, and then both wrote to one generation.
The code is safe from that, because an origin is a change of the metadata that requires a mirror, and the model now has it as a rule.
Two rules that I expected to need have no counterexample within the bounds: a tie-break between equal terms, and a fence before the promotion's origin. Both stay, without a negative case.

`spec/survey.pml` models the survey of a promotion. It found nothing, and each of its four rules has a counterexample.

## Decisions for the switchover

The first design, before any code, moved each stream by itself, let the operator promote if the standby never answered, and needed the key `primary` in both files. None of the three survived.

| Question | Options | Chosen, and why |
|---|---|---|
| What changes roles? | Each stream when it is ready; the cluster at once | The cluster. A half-moved cluster would be primary and standby together, so creations, positions and clients would each need a state for it. The price is that the slowest stream sets the stall. |
| A stream never becomes ready | Wait for the operator; the old primary times out; the standby cancels | The standby cancels after 3 s without progress. Only its controllers can exclude an acceptance: without `RESUME_NEEDS_CANCELLATION`, the model has two writers after 22 states. |
| Where is the command given? | At the primary; at the standby | At the standby, like a promotion. It names the successor without a registry of standbys, and it can send its brokers' addresses, so the old primary needs no new file and no restart. |
| Who fences? | The old primary reads its peer; the promoted cluster tells it | The promoted one tells it, since the old one may not know any address. Its dials are slow (up to 5 s apart for each link), because the region can be gone for good. |
| How does a client wait for the other region? | Close and redial; keep the connection idle | Idle. Thousands of clients would repeat TLS handshakes forever, and the move would wait for one at 60 ms. The standby's announcement on that connection is what moves the client. |
| What does a position name? | The incarnation; the lineage; a history id | A history id. With the lineage, an accepted loss in one cluster and a promotion of the other both have generation 1, with different records. |
| Retention | Count all records as new; carry the marks | Carry them. Otherwise a daily switchover would keep a retention of a week from ever expiring anything. |

Findings on the way:

- **The random runs found a stale answer** in 2 of the first 60 seeds. A restarted client listed both regions, reached only the standby, and took itself for a reader of the standby: it got end offset 1241 where 2478 was known.
  A standby now announces its peer's addresses, and a client that lists one of them never uses it. Other names for the same brokers defeated that.
  So the rule is now the inverse: a standby announces its own brokers, and a client uses it only if it can account for every address that it lists. Other names then cost availability, and no right answer.
  A client option for readers of the standby would need no inference, but every such program and command would have to set it.
- **A broker and its stream's owner can know different terms.** So a primary's broker turns a mirror's refusal or end offset into `UNAVAILABLE`.
- **The rig's first lag was wrong.** It counted from an order's scheduled send, so it included the switchover's stall: a p99 of 989 ms. It now counts from the acknowledgement, which is what a promotion can lose.

## Decisions for the failback

| Question | Options | Chosen, and why |
|---|---|---|
| How is a stream cut? | Rewind to a checkpoint, and copy from there; take the peer's origin at once | The origin. After a rewind, the objects of the discarded entries would still be in the stream's index range, where a takeover or a read would accept them. |
| The old primary's own origins | Delete their objects first; let the promotion skip their indexes | The skip, which also fixes [the late descriptor](bugs/abandoned-restart-misleads-restore.md). No deletion has to be confirmed, and a late put changes nothing. |
| When does the history id change? | At the command; after the last cut | After the last cut, with a new epoch. Until then a position of the peer could name a discarded record. |
| A snapshot beyond the cut | Delete it; ignore it by the origin | Both. Its manifest can arrive late, so `restore` compares each snapshot with the origins. |

**Not built.** A failback refuses a cluster that lacks entries before the cut, or has deleted a stream that its peer has, and it does not repair a diverged standby. It cannot copy a snapshot whose id it had made obsolete.
A mirror at first renewed nothing, which [lost snapshots after a switchover](bugs/switchover-stops-snapshot-renewal.md).

## Measurements

One run of `workloads/region-change.yaml` at a quarter of its rate, with TLS and emulated disks on a busy machine, rejected none of 200,377 orders. Its longest stall was 990 ms, a switchover took at most 1.2 s, the promotion 8.5 s from the cut, and the fence 0.7 s.
A second run, with the lag counted from the acknowledgement, had a stall of 642 ms, a lag of 366 ms at p99 across both switchovers, a promotion of 6.6 s that lost 19 ms of orders, and a failback of 6.0 s.

**The lag misses its limit at half the venue's peak.** One quiet run of `workloads/standby-peak.yaml` (TLS, emulated disks, steal 0.05) committed all 11,254,337 orders without a violation. Its lag was 68 ms at p50, but 5.1 s at p99 and at most 10.9 s; the limit is 1 s.
The primary's ack p99 was 34.9 ms, against 23.4 ms in one run without the standby on the same 24 cores: 49% more, where the limit is 10%. The machine was overloaded: 27.6 of 32 cores were used, with 67.8 of run-queue wait. The primary's servers used 11.0 cores, and the standby's 15 servers and its object store had only 8.

The cause is not known. The standby's cores are the first suspect, but two others remain: a feed is background work of the primary, and one TCP connection must carry the hottest stream's 44 MB/s over 60 ms, which is 2.6 MB in flight (calculated). The send buffer of Linux is at most 4 MiB by default, and the rig does not raise it.
The next run should report the lag of each stream, and give each region a machine of its own.

**With buffers of 32 MiB,** which the rig now sets, one run of `5a7a8a68` had a lag of 66 ms at p50, 1.8 s at p99 and at most 3.2 s. Another cluster ran on the machine, and the primary rejected 2% of the orders.
So the run neither confirms nor excludes the send buffer as the cause. It had no safety violation.
