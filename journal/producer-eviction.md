# Evicting producer rows

## Problem

A stream's producer table kept every name, because a checkpoint holds the table and must fit in one entry. After 10,000
names no new one could be opened, ever. `ProducerNameLimitTest` failed on the old code with "the stream already has 10000
producer names".

A row answers four questions: the newest epoch (fencing), the last sequence, the cursor, and where old epochs are
(outcomes). Bounded memory cannot tell a new name from a forgotten one exactly, so the rows must be somewhere else.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Forget closed rows, and refuse opens that are older than the last eviction. | Fencing holds, but a gateway that returns gets no cursor and sequence 0, and sends everything again. |
| Forget only rows without a cursor. | The last sequence is still reset, and 10,000 names with a cursor still block. |
| Rows in objects of their own. | Eviction would wait for the object store, and restore, verification and deletion would need a second kind of object. |
| Hash buckets in the log, rewritten at each eviction. | One read finds any name, but an eviction reads old buckets, so new names fail in an outage. |
| Append-only pages in the log, with a Bloom filter each in the checkpoint. | Chosen. An eviction reads nothing, and replication, offload and restore already carry the log. |

## Decisions

- **Retention.** A page that expired would reset cursors, or make its filter's false positives impossible to open. So the
  owner copies the pages forward, waits for the copies' offload, and only then lets retention mark a checkpoint. It does so once a retention
  step, and not for an idle stream. A page that cannot be read therefore delays expiry.
- **Crashed producers** stay open unless they have a session timeout, and the owner cannot tell them from idle ones. It ends
  the longest-idle epochs only if fewer than 2,000 rows are closed.
- **The filters share 768 KiB,** which a table of the longest rows leaves free in an entry. Beyond that, they are halved. So the cost
  of a new name rises gradually, and nothing is refused. A second level of pages would help beyond a million names, and is not built.

## What failed

- A live producer reopened as soon as its epoch ended. With more live producers than rows, each reopen evicted others, without
  end, and writes failed. Now `ProducerEnded` says that the epoch was evicted, and an idle client reopens at its next write.
- Plain double hashing gave a false positive within 30 new names with filters of 16 bytes, and that open waited for the object store.
  Each hash is now mixed before it selects a bit.

## 100,000 live producers: not built

The table still has 10,000 rows. Every segment's header, a follower's skip and the end of each object are one checkpoint entry with the whole table, and a WAL file need not hold more than one entry of 4 MiB.
After the filters and the named readers, that leaves 3.1 MB, or 31 bytes for each of 100,000 rows. These are calculations.

| Option | Why not |
|---|---|
| A budget of bytes instead of rows | A row with a name of 13 characters has 84 bytes, and 204 after three reopens, which one stall causes. That is 15,000 rows. |
| Variable-length fields, front-coded names, and only the newest epoch | About 39 bytes if the sequence, the offset and the cursor may still grow. Names such as UUIDs need 70. Each checkpoint would also hold the loop for tens of milliseconds. |
| Entries of 16 MiB | The smallest WAL would grow to 240 MiB, and each object of 4 MiB would carry a checkpoint of 8 to 20 MB. |
| End the epochs of live producers sooner | That is the collapse above, as soon as they write often. Readers would also see each end as an event. |
| Page out rows whose epochs stay open | It keeps checkpoints small, and `EvictRows` and `LoadRow` could already hold an open row. But a batch names only its epoch, so each new owner must read all pages before it orders one, and session timeouts need those rows too. This is the one to build. |
