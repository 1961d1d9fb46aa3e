# A standby cluster in a second region

[docs/standby.md](../docs/standby.md) describes what is built. This entry has the reasons, and the design of the rest.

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
| Where is the mark? | In a tombstone, like the skipped ids after a loss of metadata. It needs no new field in `MetadataUpdate`. The terms below should replace it. |
| The outcome of a missing write | `DATA_LOST` for every epoch of the old primary. An epoch's summary does not say whether the cut has ended it, and a false "rejected" makes a gateway send an order twice. The price is that a true rejection becomes `DATA_LOST` too. |
| Positions below the cut | They fail too, because a position names its incarnation. The lineage below would let them continue. |
| A running primary | A broker that it has answered within 2 s refuses. That catches the wrong address and the forgotten step, and proves nothing in a partition. |

A second model's review found that [a promotion waited for a target that was down](bugs/promotion-waits-for-target.md), and reproduced that [an abandoned restart misled `restore`](bugs/abandoned-restart-misleads-restore.md).

## The model

`spec/standby.pml` found one fault in my design of the switchover. The new primary's unfenced mirror owner copied the origin of a concurrent promotion of the old one, and then both wrote to one generation.
The code is safe from that, because an origin is a change of the metadata that requires a mirror, and the model now has it as a rule.
Two rules that I expected to need have no counterexample within the bounds: a tie-break between equal terms, and a fence before the promotion's origin. Both stay, without a negative case.

## Design of the rest

**Terms.** A cluster has a term: the number of changes of the primary, and the incarnation that is to be the primary. A standby adopts the term of a primary that it follows. It is cluster-wide state, like the feature level.

**Switchover.** It adds no origin, so generations, epochs and open producers continue.

1. The primary commits the next term with its peer's incarnation, and gives every stream a `Mirror` and the next epoch. Each takeover fences the old owner, and its end is then final.
2. The standby reads that offer. A mirror whose feed comes from such an epoch, and which has committed up to its status, proposes to drop its `Mirror`, with the next epoch. The controllers accept an offer's term once.
3. The old primary needs the key `primary` too, and is now a standby that lacks nothing. If step 2 never happens, the operator promotes either cluster.

Clients need three changes. They must accept both incarnations, so the handshake and `ReaderPosition` need a *lineage*: the first primary's incarnation, which `Mirror` already records.
A mirror must suspend producer sessions, so that the client tries the other region. And the new owner must restart the session timers, as after any takeover.

**The old primary returns.** Brokers of both clusters keep reading their peer's metadata. One that sees a primary with a higher term proposes to fence its own cluster: every stream gets a `Mirror` and the next epoch, and no feed.
A client remembers the highest term that it has seen, and refuses a lower one. Until they meet, both primaries acknowledge writes at the same offsets, in different generations.

**Failback.** A promotion must skip the stream ids that the old primary may have assigned, which it does not yet. Each origin needs a random id, which a mirror copies, since a promotion and a loss can have the same end (`ORIGIN_HAS_IDENTITY`). A position then needs that id instead of the generation's number.
The common history ends at the first origin that either side lacks. A command exports the records after it, and only then allows the truncation. To truncate, the owner uploads the entries from the last object boundary up to that end,
because an origin ignores an object that passes it, and proposes the peer's origins with that watermark. The same steps repair a standby that has diverged. The hard part is a cluster with an origin of its own to remove: its objects are in the index range that the peer's generation uses.
So they must be deleted, and the deletion confirmed, before the feed starts, or the new origin must skip a multiple of 2^40 that depends on the term.

**Renewal.** A mirror has no retention marks, so `SnapshotRenewal` would copy all its objects. It needs the primary's marks before a standby's bucket can have an expiry rule.

**Measured only in the simulation,** at 400 records/s and a round trip of 60 ms: a lag of 30 to 100 ms, and a promotion of 48 idle streams within 30 s.

**Not measured:** lag and the primary's latency at half the venue's peak. That needs a second region in the rig. I expect a feed to cost its owner as much as one more unfiltered reader.
