# Deterministic simulation

## Problem

The broker had been read and model-checked, but hardly run under faults. A real-process test takes about a minute for one
schedule, and cannot replay it. The windows that matter (a proposed segment, a half-finished takeover) last about 3 ms.

## Decisions

**Check what clients see, not the nodes' state.** The checker knows only appends, results, reads and queries, plus the
`StoreEntry` and `Synced` messages for the two-zone rule. So it survives refactoring, and shares no logic with the broker.
Each record carries its write's number, so every answer is checked on arrival and a run stops at the first wrong one.

**Violations are stored, not thrown.** The client library and `CompletableFuture` catch what callbacks throw, so an
assertion in a listener would never fail a run.

**Scale the constants, not the load.** With production values a run would need 4 MiB for a checkpoint and 48 MiB in flight
for overload. `BrokerTuning` makes them parameters. Of 1,500 runs of about 10 simulated seconds and 2,450 records each,
1,376 skipped a follower ahead, 317 repaired a segment, 423 were overloaded and 165 ran out of space. Only 12 reported
corruption: one to three bit flips mostly hit probes and trimmed entries. A corruption now flips up to 200 bits, and
44 of 2,500 runs report it.

**Planted bugs are patch files.** `scripts/simulate --patch` compiles the patched files from temporary copies and puts them
first on the class path. Production code has no switch, and a bug needs no Maven build.

## Bugs found

No seed found a safety violation in the unpatched code. The first three bugs were permanent stalls with full targets, and each
showed only once the previous one was fixed. Each has a test in `FullTargetTest` that fails without its fix.

| Cause | Fix | Seeds that stalled before the fix |
|---|---|---|
| With the reserve used up, the owner cannot commit and is replaced. The takeover needs space, space needs offload, and offload started only after the takeover. | Offload starts once the tail is read. | 6 of 240 |
| The entries that filled the targets were after the last checkpoint, so they could not be offloaded, and no checkpoint fitted. | The owner writes a checkpoint when space runs low. | 1 of 700, and then 2 more in a longer run |
| The owner learned of low space from probes, every 100 ms. A burst used up the reserve between two probes. | The target sends `SpaceLow`. | Seen in the log of seed 337: 48 ms from low to rejected |

Considered and not built: a second reserve that only takeovers and checkpoints may use. A checkpoint commits only after
the data entries before it, and repeated takeovers can use up any fixed reserve. What remains: if the entries in flight
when space runs low exceed the reserve (three WAL files), and no earlier checkpoint frees enough, the stream waits until
an operator raises `spill_limit` or `wal_size`.

The fourth showed once corruption was effective (seed 731). A target found a corrupt entry in an open segment, and kept
storing that segment. It could no longer prove the segment's end, so the loss of another zone two seconds later blocked
the takeover. A target now rejects entries of such a segment, and the owner rolls (`CorruptTargetTest`).

## What the simulation missed

- A real-process test found a read of a released buffer in `ClientConnection`. Unpooled buffers keep their indexes after a
  release, so it was harmless here. The simulated allocator now throws on `isReadable` after a release.
- The first leak check summed the buffers' capacities, and failed on 3 of 240 seeds. It now sums initial capacities, which
  leaves out send buffers that have grown, and those seeds pass with half the allowance.

## Planted bugs

With independent random faults and simple triggers, 200 seeds found 12 of 14. They missed `no-joint-commit` and
`restarted-target-trusted`, which need three things within milliseconds: unequal tails, a dead owner and a silent member.
One compound fault, `PARTIAL_SEND_AND_KILL`, found them at seeds 701 and 25. My guess that more faults of any kind would do
was not tested beyond 200 seeds. `no-joint-commit` is still rare, and `fence-before-sync` moved from seed
26 to 609 as the fault mix changed. So 100 seeds in the build do not replace a long run.

## Cost

2,500 seeds took 1,106 s of CPU, with JIT compilation, on an oversubscribed machine: 0.44 s for each,
against a goal of 0.3 s. The profile is flat: the event queue 12%, the codec 15%, the controller's reconciliation 13% and
the simulated disk 10%. Most of it is heartbeats, keepalives and probes, which cost the same at any load.
