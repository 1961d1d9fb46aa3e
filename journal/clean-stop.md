# A zone loss during a controller's restart

## Problem

The [vote gate](controller-consensus.md#the-vote-gate) made every restarted controller wait for both peers. If a zone failed during a graceful restart
of 2 s, two intact controllers ran, and no stream failed over until an operator acted.

## Three controllers cannot solve it

Controller C stops cleanly and restarts, and reaches B but not A. B and C see the same in these two histories:

1. A failed while C was stopped.
2. B was cut off. C restarted, and committed an entry with A. Then A failed, and C's disk was rolled back to its clean stop.

If C may rejoin with either peer alone, the second history is possible, and B and C must not continue. So the proof needs a party that
belongs to both majorities and does not share C's disk. The two majorities of zones have only C's zone in common.

## Options

| Option | Verdict |
|---|---|
| A nonce that either peer confirms | Unsafe: history 2. It is `PROOF_NEEDS_TWO_WITNESSES` in the model. |
| A nonce that one fixed peer confirms | Safe, but covers the loss of only one of the two zones. |
| A lease: B confirms for some seconds | Safety would depend on a clock. |
| Remove C from Raft while it is stopped | A group of two survives no loss. |
| A nonce in a memory file system of C's host | Needs a further directory that outlives the process, which a container lacks. |
| **Two of three witnesses: A, B, and a broker or target of C's zone** | Chosen. |

Only the first and the last were modelled. A witness does not store a nonce: it counts C's runs, and the clean stop records the counts. So a stop needs no
exchange of messages, a run with an empty disk also invalidates the record, and a delayed message can only raise a count, which refuses.

## Evidence

- [The model](../spec/README.md#controller-restart) has no violation within its bounds, and one for each of eight removed rules. Its first version did not finish
  with two restarts in 4 GB. Clean stops of all three controllers still do not, with no violation in 15 million states.
- The six cases of `failsOverWhenZoneIsLostDuringGracefulRestart` fail without the proof.
- With a quorum of one witness, 3 of the 4 cases of `CleanStopTest` fail, and 8 of 60 seeds of `keepsEveryCommitWithCleanStops`. With two, 300 seeds pass.

## Not covered

- A crash, or a stop whose disk does not sync. Such a log looks like an old one.
- The restart of the zone's witness together with the controller. It is on another host if the zone has one. A zone of one machine has no memory that outlives its reboot.

## Tests that depended on the trace

The witnesses' random numbers change every trace of the simulation. Three tests then failed on races of their own, and now exclude them. Their assertions are unchanged.

| Test | Race |
|---|---|
| `combinesRecordsOfTwoCorruptTargets` | It flips a bit in each WAL file. Both targets lost their last entry, and neither does when files with only a few groups are spared. |
| `HeaderWatermarkTest` | The object after the header was confirmed together with the header's, so the watermark never stopped there. |
| `changesNoStreamOnRevertedControllersUntilATargetIsHeard` | The first status with the problem named another target, which had connected first. |
