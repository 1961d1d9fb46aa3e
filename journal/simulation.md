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

## 100,000 seeds

On "Commit in each zone without waiting for the owner", 100,000 seeds gave no safety violation and 8 liveness failures.
Three were bugs in the product.

| Seed | Cause | Fix |
|---|---|---|
| 19251 | No controller was ever elected. The one with the longest log had term 6, and the others had restarted with term 9. The vote gate let only the first be a candidate, they rejected its pre-votes for their term, and MicroRaft ignores the term in a rejection. Two restarts suffice; no disk needs damage. | A controller adopts that term. `ReplicationTest.electsControllerWithLongestLogAndLowestTerm` fails without it. |
| 27956 | Two targets ran low. The checkpoint that this triggers went to a new segment, and did not commit before one member was killed and the other rolled back. Takeover attempts used up the reserve, and the last committed entries of the closed segment had no checkpoint after them. | A takeover that sees a full target offloads up to the open segment's header, which is a checkpoint too. No directed test. |
| 72731 | One target was paused and another ran low 50 ms later. The paused one still counted as having space, so the owner wrote no checkpoint, and used up the reserve. | The owner writes a checkpoint when any target runs low (`FullTargetTest.offloadsEntriesThatFillOneTarget`). |

The last two fixes change their runs long before the stall, so a passing seed proves little. Each was also switched on
only at the heal (27956) or the pause (72731) of the original run, and each resolved that stall by itself. The limit above
remains: committed entries of the open segment with no checkpoint after them cannot be offloaded.

The other five stalled during a lasting delay at a broker. A simulated link carries one send queue per delay, and the
queue is scaled down from 4 MiB:

| Seed | Send queue, bytes | Delay, ms | Delayed packets |
|---|---|---|---|
| 4448 | 1,338 | 96 to 192 | 20%, and those behind them |
| 17087 | 1,239 | not recorded | not recorded |
| 46343 | 1,409 | 100 to 200 | all |
| 75542 | 3,012 | 233 to 466 | 20%, and those behind them |
| 36932 | 19,866 | 215 to 430 | all |

That is about 10 KB/s from the owner to each target, or 60 KB/s in 36932. In the traces of 4448 and 46343 the owner kept
committing, behind a queue of seconds. So the phase applied two faults, a delay and an overload, where it promises to
survive one. This is the one change to the simulation: a lasting delay restores the production queue size. No timeout or
check changed, and the first phase still combines delays with small queues. With only the queue size changed at the start of
the delay, four of the runs pass; 17087 had already diverged through the fixes above.

Two doubts remain. The delay of 36932 straddles the 400 ms ping timeout, so the owner alternated between ensembles and was
replaced only after 5 s; the full queue may not have been the only cause. And a real owner whose links are delayed by less
than 400 ms keeps its streams, although another broker would be faster, so at a high enough rate it is overloaded too.

Seeds 1 to 100,000 then all passed on `701cf40`.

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

`local-copy-ignored`, the bug for zone-local commit, fails the two-zone check in each of seeds 1 to 3.

On `701cf40`, with 100 s on 8 cores for each, 14 of the 15 patches failed by seed 211. `no-joint-commit` was not found in
that time.

## Cost

2,500 seeds took 1,106 s of CPU, with JIT compilation, on an oversubscribed machine: 0.44 s for each,
against a goal of 0.3 s. The profile is flat: the event queue 12%, the codec 15%, the controller's reconciliation 13% and
the simulated disk 10%. Most of it is heartbeats, keepalives and probes, which cost the same at any load.

## After the relay

Seeds 1 to 100,000 on `ffd0d34`: no safety violation, and one liveness failure, 14823; see
[failover-stalls.md](failover-stalls.md). Of the changed planted bugs, `sole-segment-during-roll` was first found at seed
1303, and the three others within 18 seeds.

**The whole script, at 25272c1.** It found 15 of the 16 planted bugs, most within 30 seeds, `fence-before-sync` at seed 209,
`no-joint-commit` at 1279 and `sole-segment-during-roll` at 2874. The patch `offload-waits-for-takeover` no longer applied.

## Seed 61874: one full target blocked every takeover

Seeds 1 to 100,000 on `cc73359`: no safety violation, and one liveness failure. Seed 61874 had no acknowledgement within
20 s after the heal. It was a product defect.

**Cause.** All three targets were at their spill limit, so they tied in health and all were in the preferred ensemble.
`target-b1` had also used up its reserve, and rejected each segment header with `NO_SPACE`. The owner abandoned a roll as
soon as any member failed, and a rejection needs no sync, so it arrived before the quorum's second `Synced`. The trace has
rolls whose whole tail the other two targets synced. After the heal, the two streams started 804 segments and proposed
none. Abandoned segments stay on a target until a newer one is in the chain or the epoch changes, so the attempts used up
the other two reserves as well, and each new epoch freed them for a few more. Offload could not free anything: `stream-0`
had 147 committed entries and no committed checkpoint, and only a completed takeover could commit one.

**Wrong guess.** The suspect was the flapping of seed 14823, with a backoff for rolls as the remedy. But nothing flapped:
no roll completed and nothing was offloaded. A backoff was not tried, since each later attempt would meet the same rejection.

**Fix.** A stream that cannot commit, in a takeover or without a quorum, keeps its roll while two members are in the
preferred ensemble and have not failed. A stream that can commit abandons it as before. Otherwise it would add a segment
with a failed member to the chain every 50 ms.

The seed does not pass merely because its trace changed. I enabled the fix only from a given simulated time, so that the
run reached the same stalled state:

| Fix enabled from | Next epoch assigned | Both takeovers complete | Seed |
|---|---|---|---|
| never | 8.327 s | never | fails |
| 8.143 s, the heal | 8.327 s | 8.359 s | passes |
| 15 s | 15.450 s | 15.556 s | passes |

`FullTargetTest.completesTakeoverAlthoughOneFullTargetRejectsEntries` fails without the fix. With it, seeds 1 to 1,000 and
the seeds that once failed pass.

**Rolls used the space that offload freed.** The 100,000 seeds on that fix had one other liveness failure, 73786. With two full
targets that rejected entries, each owner started a roll every 50 ms, and each roll wrote a header and the tail. The interval
now doubles up to 800 ms while a target is full. Enabled only shortly before the stall, this gave the targets space again
after 2.1 s, and the seed passed. An owner that cannot commit for 1 s is replaced meanwhile. At `042c984`, all 100,000 seeds pass.

**A lack of space reset the session timers.** At `76087f4`, seeds 1971, 12480 and 15347 left a silent producer open, because
the owner reset every timer while it refused appends: 77 ms of `NO_SPACE` sufficed in 12480, and repeated outages could defer
the event indefinitely. Timers now run whenever the stream can commit, suspended clients send heartbeats on all their sessions,
and losses of the quorum reset a timer only once per silence and otherwise pause it. `SessionTimeoutTest` covers each of the three.

**A producer never tried its seventh broker.** At `164e098`, 2 of 24,000 seeds failed a liveness check. In 4593, the owner
`broker-b2` was cut off from the other brokers, so only a session on it could work. It was third in the route, but it had
reconnected repeatedly, and the demotion for flapping moved it to rank 7 of 7. Brokers beyond the sixth get a session after 2 s of
outage. That timer restarted with each producer epoch, and write timeouts ended an epoch every 1.5 s, so it never expired.
The same would have happened to any producer under load whose only usable broker was beyond the sixth.

Both parts are fixed: the timer continues across epochs, and a demotion reorders only within the first six, or within the
rest. `ManyBrokersTest` has a test for each. With only those fixes, the first test still failed: the session on the eighth
broker became ready, the producer rejected its overdue backlog, which ends the epoch, and the search began again. So a broker
that was selected at the end of an epoch now has the first turn in the next. The delays before the second to sixth broker
still restart with an epoch, because a successful reopen usually means that the first broker works.

**Each new owner discarded the unfinished object.** In 8438, a listing that started at 6.69 s, during an object store fault,
hung beyond the heal. Two targets were full at 8.44 s, just after the lasting delay at `target-a1` began. From
10.66 s the owners read their first object, of 53 KB in fetches of at most 1.8 KB, partly from the delayed target. The
controller replaced them at 12.4 s and 16.4 s, since they could not commit, and each successor began again at the first entry.
The first upload started at 20.9 s, once the controller's backoff exceeded the time to read one object.

I enabled each option only from the start of the delay at 8.40 s, so that all runs reached the same state:

| Option | All producers resume at |
|---|---|
| None | 24.82 s |
| No chain repair while a target is full | 43.79 s |
| While a target is full, every checkpoint ends an object | 11.98 s |
| Both | 13.35 s |
| While a target is full, an object is at least as large as the owner's earlier ones together, up to the full size | 11.94 s |

My first guess was chain repair, whose copies use the reserve of full targets. Stopping it did not help. I chose the last
option: a target that stays full for hours then causes only a few more objects per epoch.
`FullTargetTest.advancesWatermarkWhileReadsAreSlowAndOwnersChange` fails without it.

The first suspects were the connections' incarnation check, the confirmed lookups and the pacer. No fix touches them.

**Still open.**

- The lasting fault can start while an object store request from the first phase still hangs, and targets are full, as in
  8438. Such a run requires more than the guarantees promise, so it can fail again without a new defect.
- From the code, not reproduced: if two targets have no reserve left even after a new epoch, and the entries that fill them
  follow the open segment's last committed checkpoint, neither a takeover nor offload can proceed until a target gets space.

Those two were the only failures among seeds 1 to 24,000 at `164e098`. After both fixes, seeds 24,001 to 26,000 passed at `9a491de`.

## Planted bugs after bucket identity and the recovery reserve

A run of the script with time limits missed six patches. Three of them had lost their power, and one had little. The last column is
for `7a74eed`, whose seeds 1 to 300 pass without a patch.

| Patch | Before the change in the next column | Cause and change | First failing seed |
|---|---|---|---|
| `watermark-skips-upload` | 0 of 200 | Masked: the watermark now passes only listed objects. The patch also skips that confirmation. | 11 |
| `fence-before-sync` | None in about 600; earlier at 26, 209 and 609 | It needs entries that are queued on two targets during a fence, and a broker that still commits in the old epoch. `KILL_DURING_SYNC` creates both: 3 of 232 as one kind among all. It now has extra weight in 15% of the runs. | 59 |
| `offload-waits-for-takeover` | None in 200 s on 5 threads; the original bug stalled 6 of 240 | Probably the reserve: `FullTargetTest` needs eight takeovers on full targets to block one. Long faults now restart an owner repeatedly during an outage of the object store: 4 of 246. | 39 |
| `status-ignores-offload` | 1 of 400 | Only a long and total outage without another problem shows it. Long faults now draw that directly. | 171 |
| `status-ignores-history` | New | No fault damaged an object, so nothing checked that report. Each run now ends with such a fault. | 14 |
| `retention-wall-clock` | 2 of 95 | Not masked, and unchanged. | 253; the search was interrupted, so perhaps earlier |
| `sole-segment-during-roll` | Earlier at 1303 and 2874 | Unchanged. Whether it has lost power is unknown. | None up to 1450 |

Two failures came from the check that a wrong bucket stays empty. Neither is a defect of the product.

| Seed | Cause | Change |
|---|---|---|
| 592 at `54ad04c`, with `fence-before-sync` | Before the first offload, the operator removed two of three brokers. The third restarted with a wrong bucket and, as the only voter, claimed it. That is the documented rule. The script would have counted this unrelated failure as a find, so read the cause that it prints. | The operator leaves two brokers registered until the first offload. |
| 700724 at `7a74eed` | The only stream with an offload was deleted during the fault. The metadata could then no longer tell the buckets apart, and the broker stored a vote. The check had decided at the fault's start that it must not. | A deleted stream's objects do not count. |

Seeds 700,001 to 702,000 at `7a74eed` had no safety or liveness failure. Besides 700724, only 701401 failed, in the same check.
A broker restarted with a wrong bucket while it reached only an isolated controller, whose metadata had no recorded bucket yet.
So it stored one vote, and no claim. The check is right, and the product was fixed: [bucket-identity.md](bucket-identity.md#votes-on-stale-metadata).

At b0910ba, the 5,000 fresh seeds from 8000000 all passed: 31 simulated hours and 19 million records.
