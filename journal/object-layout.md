# Object layout and cold reads

## Finding an object without an index

The controller keeps only a watermark, so a listing must find any position. The first design's key was
`endOffset-startOffset-endIndex`. Control entries take no offset, so several objects can share both offsets, and that key
neither sorts them by index nor names where one starts. The key now has both ends, with the end first. Offsets and
indexes both grow along the log, so one order serves a search by offset and by index.

The first listed key need not cover the position: a replaced owner's late upload can lie inside a larger object and sort
before it. So the search pages on until a key covers.

Rejected without measuring:

- `If-None-Match`. Equal keys have equal content, so it protects nothing, and a 412 can be one's own earlier attempt.
- A checksum of the whole object. Each entry has one, and the entries must be exactly the key's range. A test flips every
  bit and cuts at every length. Jazzer found nothing in 1.06 million runs.

## Prefetch and eviction

Simulated time, one seed: a request takes 50 to 200 ms with no bandwidth limit, and a reader takes 1 MiB at a time at
1 GB/s. The figures are MB/s, and show the policy's limit, not a real store's.

| Policy | 1 reader, 8 MiB objects | 1 MiB | 256 KiB | 50 readers, 8 MiB (200 objects) |
|---|---|---|---|---|
| No prefetch | 62 | 8 | 2 | 864 |
| Always 2 objects ahead | 167 | 22 | 6 | 854 |
| Window grows 4-fold to 96 objects; list at a page's end | 521 | 380 | 109 | 854 |
| The same, list from a page's middle | 521 | 489 | 132 | 854, with 200 GETs |
| The same, with no minimum age for eviction | 521 | 489 | 132 | 123, with 1,610 GETs |
| **Window up to 256 objects, pages of 512** | 521 | 490 | 313 | 854, with 200 GETs |

- Fifty readers need 400 MiB and the cache has 128 MiB. Without a minimum age, an object was evicted after one read and
  downloaded eight times. Now a request waits its turn, and a partly read object is safe for 500 ms.
- A wrong guess: listing when the prefetch window reached the page's end seemed early enough. A test counted four
  listings for three pages, because the reader crossed the window faster than a listing returned.
- The window starts at 2, so that a single read costs three GETs, not 96 MiB.

## Timeouts

URLConnection is the SDK's lightest HTTP client, but it keeps only five idle connections by default and has no write
timeout. The broker uses the Apache client with a limit on each call. A test shows that an 8 MiB PUT to a socket that
nobody reads times out.

The first version had a fixed number of threads. On two busy cores an upload exceeded its 6 s although the store was up.
That pointed to a livelock: on a slow link, 32 concurrent uploads could all time out, and be retried, forever. A longer
timeout would only move the threshold, and delay recovery after an outage. Now a timeout halves the concurrency and a
success adds one. With the local S3 server paused for over 30 s, a 300 MB backlog was offloaded within 3 s of resuming
(one run, on a loaded machine).

## The local S3 server

S3Proxy 4.4.0's source has no fsync, and the WAL is trimmed after a PUT, so a power loss could lose acknowledged records.
Syncing after its PUT is not enough: a repeated PUT renames an unsynced file over a durable one first. So a PUT goes to a
staging bucket, is synced, is renamed, and then its directories are synced. `strace` shows that order. A real power loss
was not tested.
