# The protocol model

## Problem

The implementation refines the starting design in five ways: the header is a pseudo-entry; a roll has three phases and
starts at `commitIndex + 1`; a takeover may restart within its epoch; a takeover may start from a follower's commit
index; and targets fence and delete from controller metadata. None had been checked. The check also has to run in CI,
on as few as 2 cores.

## What the model found

The refinements as first stated were unsafe. Each added rule has a switch and a counterexample in `spec/cases.txt`.

| Finding | How it was found | Rule |
|---|---|---|
| A roll proposed at `newQuorumIndex >= commitIndex` loses an entry that was sent with the zone-local flag before the roll and that a follower commits later. The starting design waited for the last entry sent, which hid this. | Reasoning, then confirmed | `ROLL_SYNCS_FLAGGED` |
| A new owner that rolls before it raises `commitIndex` to the end of the recovered tail drops entries that the previous owner acknowledged. | Unexpected violation in the unmodified model, after 120,722 states | `TAKEOVER_COMMITS_TAIL` |
| A restarted takeover can put two different entries at one `(epoch, index)`. | Reasoning, then confirmed | `FOLLOWER_BUFFERS_ONLY_FLAGGED` |
| The flag belongs to an append, not to the stored entry. | Reasoning, then confirmed | `COPY_CLEARS_FLAG` |
| Deleting by `segmentId` needs ids that increase along the chain. | Reasoning, then confirmed | `SEGMENT_IDS_INCREASE` |

The first two have one cause: the owner's `commitIndex` is not an upper bound on what has been acknowledged. I saw that
for followers and missed it for the previous owner. `ChainWriter` satisfies both rules with one guard: a roll leaves the
copying phase only when the new quorum has the log's last index as of the roll's start.

## Keeping the search small

Messages are monotone variables, not channels, so the state holds no message order and no owner-side acknowledgement
table. I did not build a version with channels. Spin searches 200,000 to 400,000 states a second here, at about 170
bytes a state, so one case can have about 15 million.

| Configuration | First version | Final |
|---|---|---|
| 2 epochs, 2 entries, 2 restarts | 6.2 M | 1.7 M |
| 1 epoch, 2 entries, 2 rolls | 11.8 M | 2.2 M |
| 2 epochs, 1 entry, 3 segments (final: 1 roll) | 2.6 M | 0.18 M |
| The same with 2 entries | stopped at 33 M | 8.1 M |
| The same with 1 entry and 1 restart | stopped at 30 M | 9.5 M |

- **Symmetry.** The first version only forced the first restart onto target 0. Sorting the targets after each step
  gives 5.5 times by itself (row 2), of a possible 6. Row 1 gains less, because it had the earlier reduction.
- **Bounds.** The first version had one pool of segments for rolls and takeovers. Many states were two rolls followed
  by a takeover that had no segment left. Separate bounds give about 2.5 times more (row 3, less the symmetry's share).
- Bitstate hashing and hash compaction were not tried: they cannot show that a search was complete.

Two configurations are too large for CI. Each was searched completely once, with no violation:

| Parameters | States | Time | Memory |
|---|---|---|---|
| `MAX_ROLLS=1 MAX_TARGET_RESTARTS=1 ENSEMBLE_CHANGES=1` | 27 M | 135 s | 4.4 GB |
| `MAX_ROLLS=1 MAX_TARGET_RESTARTS=2` | 67 M | 438 s | 10.5 GB |

A roll, a takeover, two entries and a disk fault together were never searched. The simulation has to cover that.

## Making the check able to fail

- `spec/check` fails as it should with a 140 MB memory limit, a depth limit of 30, a takeover that accepts one reply, a
  roll that can never be proposed, and a misspelled rule, goal or configuration. I tried each once, on a copy.
- My first `remove` cases had their own parameters. The unmodified model was unsafe with one of those sets, so any
  counterexample there could have been unrelated to the removed rule. Now a `remove` or `reach` case must name a
  configuration that a `verify` case covers.
- I first predicted which invariant each removal would violate first, and was wrong in 5 of 22 cases: it depends on the
  search order. Now a `remove` case checks one named invariant, where possible the loss or replacement of an
  acknowledged entry. For the deletion rules that was too expensive (over 4 GB for one), so they check the copy count.
- If commit notices match by `segmentId`, dropping entries on a new epoch looks redundant for safety. The model matches
  by epoch, the weaker variant, so that this rule is tested.
