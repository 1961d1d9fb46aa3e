# Millions of deletions

## Problem

Every tombstone stayed in the metadata, so a cluster allowed 32,768 deletions: 13 for each trading day of ten years. The target is 2.5 million. Three things grew with them:

| State | For 2.5 million deletions, by calculation |
|---|---|
| Tombstones of 125 bytes, on every node | 312 MB |
| The creation nonce of each id, in the controllers' snapshot | 20 MB |
| A sweep of each tombstone for late uploads, once a day | 20 million requests a day |

## Design

| Question | Choice | Not chosen |
|---|---|---|
| Which ids are deleted | Ranges | The research's rule that an absent id below the highest is deleted. A standby creates its mirrors in any order, and the ids that an accepted loss skips have objects that must stay. A bitmap: each drop would send 312 kB to each node. |
| When to drop | In the state machine, by count | By age, which needs a clock and a proposal. A count also bounds the size. |
| A node that has missed a tombstone | `addMissedTombstones` gives its listeners a substitute | A full reload, which every listener would have to handle |
| State of the cluster in a tombstone | Those few are never dropped: the current generation, the last offload, the highest id, and the marks of losses and promotions | New fields of the metadata for each |
| A creation older than the dropped deletions | An unknown outcome | A refusal, which would claim that no attempt took effect |
| Late uploads | One listing for each range and prefix | Ending the sweeps. An owner can be cut off for any time. |

## The size of the metadata

Nothing had refused a change beyond the 96 MiB that a node can load. `MetadataBudget` now encodes a stream whenever its settings can have changed, so a new attribute counts without further code.
A retention counts with all the marks that its owner can add, because refusing those later would stop expiry. A refusal must be final, so the state remembers the last version at which the budget was exhausted.

## Results

`StreamLifetimeTest` with `-DdeletionCount=2500000` left a snapshot of 2,289,671 bytes with 20,000 remaining streams, each of which splits a range. With 100,000 deletions it was 2,263,279.
`DroppedTombstoneTest` runs a cluster and its standby through one drop. Its first version never ended: the deleted stream had the cluster's last offload, so its tombstone stayed.

## What remains

- The bucket keeps one small object for each deleted stream, because a restore would otherwise revive a stream from a late upload. `verify` and `restore` list them: 2,500 pages and about 550 MB of heap for 2.5 million, by calculation.
- A standby has a gap in its ranges for each run of streams that ended before it saw them.
