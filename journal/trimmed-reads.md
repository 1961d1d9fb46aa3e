# Reads of trimmed entries

## Problem

At venue peak, a reader of the hot stream that had left the tail cache stayed about 1 s behind, reading objects. That breaks P6.

The watermark advances every 500 ms, and targets dropped the entries below it at once. A reader below the watermark then waits for a
listing and a download, about 0.3 s, and loses what it gained since the last advance. The tail cache does not help: it evicts
from the largest stream, so 64 active streams have 4 MiB each, which is 50 ms of the hot stream.

## Reproduction

`CatchUpTest` divides the sizes by 16 and keeps the times. **Four versions of its catch-up cases passed on the old code:** with a cache of 0.6 s, with
one of 50 ms, with a reader that polls at three times the stream's rate, and with connections of that rate. Two things were missing:

- A limit on the reader's speed. Simulated CPU time is free, so a reader crossed the gap between two advances at once.
- A scaled backlog on the connection. The unscaled one kept the reader busy during the broker's wait for an object.

Seconds until three readers are at the tail, sampled every 0.5 s, in one simulated run each. The WAL had 15 files of 2 MiB here, a
quarter of the scaled default, so all of these readers start in the object store.

| Lag, s | Reader's speed, relative to the stream | Before | After |
|---|---|---|---|
| 2 | 1.5 | Still 1.2 s behind after 15 | 7 |
| 2 | 2 | 14.5 | 3.5 |
| 2 | 2.25 | 9.5 | 3 |
| 2 | 3 | 4 | 2 |
| 10 | 2.25 | 14.5 | 10.5 |
| 10 | 3 | 9.5 | 6.5 |

The fifth row misses the limit of 10 s. The reader stalls for about 0.4 s at the end of each listing, since only a truncated page is
continued in advance. With the scaled default WAL, which the test now has, it passes. A reader that starts beyond the WAL still has these stalls.

## Options

| Option | Result |
|---|---|
| Delay the trim by a fixed time | The prototype. It needs a timer, holds space that writes may need, and the broker must guess the target's delay. |
| Readers hold back the watermark | Not built. A stuck reader would cause spill, and the controllers would have to know readers. |
| Prefetch listings near the watermark | Not built. It shortens the stall, but the reader still depends on the object store. |
| A larger tail cache | Not built. 10 s of venue peak are 3 GB on each broker. |
| **Keep trimmed entries until the file is reused** | Chosen. The bytes are on the disk anyway, and no message changes. |

## Design

- The agreement is the reply. A broker asks the members of the segment, and reads an object after `ENTRY_NOT_FOUND` or a failure of each.
  It keeps no estimate of what a target has. A miss by index costs a round trip for each member and no disk read, and only when the object is not cached.
- An unreachable or slow member is skipped for offloaded entries, because its timeout is 2 s and the object store takes 0.2 s.
- Trimmed extents are in maps of their own, which only `ReadEntries` uses. So space, spill, scrub, `LocateEntry`, gap detection and audits are unchanged.
  A corrupt trimmed extent is discarded, and its segment stays intact.
- A trimmed file leaves the manifest as before, so a restart neither scans nor serves it.
- Only segments of the chain are read. So an earlier generation, or a tail that a takeover discarded, is never served. The broker checks expiry
  before each fetch and range, and a target discards expired extents.

## Costs

- A roll or takeover ends the old segment's trimmed entries when it leaves the chain. A reader that is behind then reads objects up to the start of the new segment.
- A replay within the WAL now reads the targets' disks, and readers do not share those reads as they share objects. The effect on ack latency is not measured.
- A target's index always covers the whole WAL, as it did only during an outage of the object store.
- Short tests no longer reach the object store by themselves. `BrokerTuning.withoutTrimmedReads` restores that for the archive tests,
  `ProducerRetryTest` and a quarter of the random runs.
