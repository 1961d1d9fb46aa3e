# Named readers, producer names and watermarks

## Problem

In a trial of 6385c03d, a drop copy with the right `read` had to store 48 offsets itself. While it was dead, the status was healthy and every lag was 0.
A handler got only an epoch, 48 streams needed 48 threads, and polls allocated about 220 bytes for each record of a quiet stream.
42 to 46% of the records arrived after one with a later timestamp, and an idle stream gave no bound with which to merge.

## Where a position is stored

| Option | Verdict |
|---|---|
| The controllers' metadata | 20,000 streams with one commit a second would use all of the 20,480 changes a second that Raft can take. A restore has only the bucket, so it would lose every position. |
| A row of the producer table, with its cursor | Needs no new format, but readers would appear as producer events, and eviction would hide a dead reader from the list. |
| **A control entry, and a list in each checkpoint** | Chosen. It scales with the streams, and is offloaded, restored and replicated with the records. A position follows the records that it covers, so a loss cannot leave it beyond the end. |

All three were judged by reasoning. The cost is about 60 bytes plus the name in each checkpoint, for at most 1,000 names.

**Late copies.** The client sends a request to another broker after 250 ms, so an old commit can arrive after a rewind, and would then skip records.
A plain "last write wins" was therefore out. A compare-and-set on each commit would let a live old instance starve its successor. So a reader has epochs, as a producer does:
a claim is conditional on the previous epoch and idempotent by a nonce, and a position only rises within an epoch. `NamedReaderTest` replays every earlier request, newest first.

A restored position would skip nothing by itself. It still fails with `DATA_LOST`, because the application may have processed records that are now lost.

## Producer names

| Option | Verdict |
|---|---|
| The broker adds names to the deliveries | It would walk each entry's batches on the loop that saturates first, and a cold name would pause the cursor. |
| The client subscribes to events | An event reader starts one record earlier, which can be a cold read, and fails if an event has expired. |
| Read the entry that opened the epoch | My first plan. The epoch gives that entry's index, but the object store is addressed by offset too, and the entry can have expired. |
| **The client asks once for each epoch, with a record's offset** | Chosen. The table usually lists it. Otherwise the owner reads on from the record, to the entry that ends the epoch or to the next checkpoint. |

A tag filter's selections had no sequence. The detailed form costs 9 bytes for each record, so only a reader with metadata gets it.

## Watermarks

A promise of the owner's clock, sent with a keepalive, would be free. But the next owner's clock can be behind it, so it is no bound. Timestamps never decrease along the log,
so a committed entry is one. `GetEndOffset` already commits a barrier, and now returns its timestamp. An idle stream with a merging reader therefore stays active, and is offloaded.

## Polls without allocation

The buffer views of an entry are now created on the client's loop. The process allocates as before, but the polling thread does not: `ReaderSetTest` counts under one byte for each record.
