# Two histories had the same generation, and the same stream ids

A model found it on real processes: `equal-generations-mix-histories`, and later `operator-restore-reuses-stream-ids`. This is the servers' part.

**How it showed.** The primary had accepted a loss, and the standby was promoted. Both had generation 1, so a Kafka consumer saw no truncation. Two promotions without a failback did the same.
A promotion skipped 10,000 stream ids, fewer than a cluster can have streams, and a restore skipped none.

**Cause.** A generation counts the origins of one cluster's stream. Four places each had their own list of what a lost history may have used.

**Fix.** `LostHistory` has that list for all of them. The sum of a stream's skip counts is now its generation id, which `StreamHistory` returns.

| Lost history | Generation id | Stream ids |
|---|---|---|
| A primary's accepted loss | +1 | |
| A standby's accepted loss | The highest known one, +64 | |
| Older metadata | +1, or as in a standby | +40,000 for each block of versions |
| A restore | The highest in the bucket, +64 | +1,000,000 |
| A promotion | 256 times its range | From 1,000,000 times its range |

A promotion takes its cluster's next range that is at least 500,000 ids away. One cluster has the odd ranges and the other the even ones, so two promotions differ even if neither knows of the other (`spec/terms.pml`).
The term's last stream id already travels to the peer, so the ranges need no new field.

| Rejected | Why |
|---|---|
| Change `generation` itself | Saved positions and the named readers' rows hold it, and index `resumedOffsets` with it. They also have the history id, so they were right. |
| Ids from the clock | A restore is repeated for each controller, and must give the same result. |

**What remains.** Of two promotions that know nothing of each other, the later can have the lower id, and the loser's failback is then refused, because the indexes of its origin are above the winner's.
`GenerationIdTest` has both cases, which are expected to fail. A range for each millisecond does not fit into the ids, and no other order is known to both clusters.
No cluster can know what a cut-off peer has assigned, so each skip is an assumption: under 64 losses of a stream, and under 500,000 creations.
Two restores from one bucket have equal ids, under different cluster ids. After about 1,000 promotions the ranges run out, and a promotion skips 10,000 ids as it did.

**The manual's rule** "the saved offset or `END_OFFSET`, whichever is lower" was wrong if the old primary had an origin that the standby lacks. It now includes that origin's offset.

**Test.** `GenerationIdTest`, and `RecoveryRun` with the planted bug `promotions-share-range`.
