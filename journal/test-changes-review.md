# Review of changed fault tests

A fault test that changes after it failed needs a check by a reviewer who did not write the change. Every author and reviewer here was a model. Where possible, the
original form was run again. Most originals were never committed, so they were rebuilt from the journals. Figures are from
one simulated seed. No real-process test was run for this review.

## Verdicts

| Change | The original form, run again | Verdict | Now |
|---|---|---|---|
| Overload scenario: a slow link instead of slow disks | Disks at 120 ms, 12 producers, 4 MiB files, 1 MiB cache: a change of owner, and 8,631 writes rejected as `UNAVAILABLE` in 8 s. With a 32 MiB cache, or 32 MiB files: no failed write, same owner. | **Hid a defect**, which remains at small sizes (1). | The disk bottleneck is a test again, with 3 and 12 producers and a 32 MiB cache. The rest is a stated limit. |
| The same, first form: 40 ms, 1 MiB files | With 4 MiB files, 690 of 96,612 writes are refused, and none fails. | The test was wrong: no configuration has such files. | |
| Full windows filled one at a time, on larger files | At once, the broker does throttle, and the cut drops that notice. | The test was wrong: it could not reach its precondition. The checks are the same, and 4 MiB is the production minimum. | The simultaneous burst is a second test. |
| Flapping: the first cut is exempt for that zone's clients | Not run again. | The test was wrong: a silent cut takes a timeout to detect. But the replacement left that stall **unchecked**. | Bounded by 500 ms, and a stated limit. |
| A stall of 800 ms instead of 1,100 ms | 1,386 writes unknown. All commit, within 1,867 ms, and none is refused. With disks four times as fast, none is unknown. | No promise is broken, but **coverage was lost**. The backlog is one group commit of 770 ms. | Both cases of 1,100 ms are tests. A stated limit. |
| Uncommitted limit: 2 MiB at 2x instead of 512 KiB at 4x | 1,090 unknown and 598 rejected of 47,916; shares from 80 to 239; goodput 83%; same owners. 2 MiB at 4x: 148 unknown. | **Hid a weakness.** F3 holds, but "backpressure only" and equal shares do not. The probable cause is that a share is below the smallest send window. | The original load is a test of owners, goodput and starvation. That is weaker than the original assertions; the rest is a stated limit. |
| `SpillTest` spills through another stream | Not run again. | As strict. The segment now rejects entries by design (`CorruptTargetTest`), and the entries on both sides of the corrupt one are still checked. | |
| `ReplicationTest` expects a wait | Not run again. | Stricter. The original required a stop that leaves no quorum; the transfer is still asserted, with a follower down. | |
| `LogSearchTest` waits 1 s instead of 10 ms | Passes. | Not needed. | 10 ms again. |
| `-XX:ActiveProcessorCount=2` | Not run again; see [real-process-faults.md](real-process-faults.md). | Reasonable for 14 JVMs on one machine, and no limit changed. But it **hides** that the fixed failure timeout turns starvation into failovers, and C2 code is not tested. | A stated limit. |
| Random simulation: 20 s instead of 5 s | Seeds 1 to 700 all recover within 5 s. | **Too wide.** One failed request exempted every producer, and also skipped the tail read, so P6 was unchecked during object store faults. It covered a real defect (2). | 5 s, unless a target reached its spill limit or that producer's lost acknowledgement is offloaded. Tail reads are checked unless the offset is offloaded. |
| `RandomRunTest` does not require a report of corruption | 17 of 700 seeds report one. | The test was wrong: 100 seeds miss it about once in twelve. `CorruptTargetTest` covers the path. | |

## Defects that remain

1. **A full WAL looks like a failed owner.** With a small cache, offload reads from the saturated disks, trim lags, and the
   writes in flight can exceed the reserve. A target that rejects an entry leaves the segment's quorum, the owner reports
   that it cannot commit, and the controller replaces it. Reporting `NO_SPACE` instead looks like a small change, but a
   roll must copy every uncommitted entry, which may never fit, whereas a takeover discards them. It was not tried.
2. **A lost acknowledgement can need the object store.** A session replays acknowledgements from the log, and the client
   reports results in order. If the entry is offloaded and evicted, that producer waits for the whole outage: 30 s of 30 s
   in the new test. It takes a cut that outlasts offload and the cache, and then an outage. A fix needs the offsets of each
   producer's last window in the checkpoint, or a result without an offset. Both change a format. (A third way needed
   neither, and fixed it: [late-outcomes.md](late-outcomes.md).)

## A defect that was fixed

`returnsToBackpressureAfterSuddenLossOfCapacity` failed on the main branch at ten times capacity, with 2,191 failed writes.
My first guess, the newest change to the client, was wrong: the trace was identical without it. One group commit emptied
the backlog, the next write was prompt, and `AdmissionControl` lifted its limit 20 ms after a latency of 907 ms. The limit
now ends only 100 ms after the last late acknowledgement. The test is unchanged, and passes.

## After zone-local commit

The figures above precede it. It changed the timing, and five cases then failed.

- `replacesOwnerThatHeartbeatsButCannotCommit`, with inbound links cut: followers keep committing, so the test measured
  latency across the failover (318 ms). It now waits for the new owner first, within the same 5 s. The first reviewer wrote
  this change; the second review below checks it.
- Four cases of `OverloadTest`. Three also fail with zone-local commit switched off, so the constants of admission control
  had fitted one timing. Those four cases on up to three seeds, by the target latency as a part of the write timeout:

| 3/10 | 1/5 | 1/7 | 1/10 |
|---|---|---|---|
| 3 of 12 pass | 8 of 12 | 7 of 9 | 8 of 8 |

## Memory

The existing checks covered only the owner, at low rates. `BoundedMemoryTest` samples every broker and client each 10 ms.

| Case | Measured | Bound | Planted defect that fails it |
|---|---|---|---|
| Ten times capacity, 400 MB offered | Brokers 4.3 MiB, clients 1.7 MiB | 16 MiB, 4 MiB | No admission limit |
| Object store outage, 160 MB of backlog | The owner is level at 67 MiB from the fifth second | 72 MiB | No limit on a stream's uploads |

Targets do not use the counting allocator, and heap objects are not counted.

## Second review

By a model that wrote none of these changes, from the code and the journals. Nothing was run.

**`ContentionIT` runs alone (2b5be5c): less strict, and it can hide needless backpressure.** The workload, seed and
assertions are the same, and still check F3 without faults. But the other clusters caused the short delays that exposed a
real defect, and the same commit removes them. No run of the fix beside other clusters is recorded, and no regression test
was added. The simulated stalls of 300 ms and more did not detect that defect. So the fix is plausible, but unverified:

- The annotation calls the failed run an overload. No order waited over 197 ms, so the record does not support that.
- The threshold of 210 ms is just above that one run. A longer delay can still give a low measured rate, and the separate
  limit for a write that has waited 50 ms is unchanged.
- 210 ms failed one of 100 simulated cases, where 150 ms failed none. Which case failed is not recorded.

Backpressure is explicit and loses no write. It is now a stated limit. Still needed: a simulated test with repeated delays
of 100 to 200 ms below capacity, which fails without `minOverloadAgeNanos`.

**`PartitionTest` waits for the new owner (eaddd50): the test was wrong, and the replacement is as strict.** It measured P7
across a failover, which nothing promises. The 5 s still count from the fault, and every producer now needs an
acknowledgement after the change of owner, which is stricter. The latency, epoch and history checks are the same.

**A lasting delay uses the production send queue (5e85734): justified, but one weakness is no longer exercised.** No
deployment has a queue of 1 to 20 KB. Timeouts and checks are the same, and the first phase still combines delays with small
queues. The size is not restored, so the rest of such a run also has large queues. The scaled queue stood for a real case,
though: an owner whose delay is under the 400 ms timeout keeps its streams, even if its links cannot carry the load. In seed
36932, with a delay around that timeout, replacement took over 5 s, and the cause was not isolated. Seed 17087 had already
diverged, so its pass says nothing about this change. Both cases of delay are now a stated limit.

After that review, `AdmissionControlTest.refusesNothingWhileAcknowledgementsSlowDownBriefly` was added as the deterministic
check of the defect that `ContentionIT` had exposed. It fails without the minimum age, and passes with it.

## Third review

By a model that did not write the change, from the diff. The new test was run; the original was not run again.

**`commitsDuringObjectStoreOutageAlthoughLostAcksAreOffloaded` replaces
`stallsOnlyProducerWhoseLostAckIsOffloadedUntilObjectStoreReturns` (120225e): the original was wrong, and the replacement
is stricter, but it had dropped two checks.** The original required a stall that P3 and P6 forbid. The replacement has the
same outage of 30 s, the same eviction, the same 20 s for the lost acknowledgement, and the same history check. It adds
that the producer resumes within 5 s and then stays under 50 ms, a write of three records, a write that must be rejected,
and a failover. It still proves its precondition: the committed writes have no acknowledgement until the object store
returns. Its added connection reset discards what the cuts held back, and makes no check easier.

| Dropped check | Now |
|---|---|
| The other producers' latency counted from the start of the outage. The replacement began once the subject had resumed, which is when the new code has already run. | Under 50 ms from the start of the outage again. |
| The producer commits after the object store returns, and so after its late outcomes. | Checked again. |

Both restored checks pass, so the gap hid no defect.

## Fourth review

By a model that wrote none of the changes from 7ee1864 to 596ceb5, from the diff. No test was run.

**Three process tests at once instead of four (b3f3e32): less strict, and not justified under the rules.** It followed the
failure of `OffloadIT`, and removes part of the load under which that test failed. Workloads, seeds and assertions are the
same, but the timing is easier for `OffloadIT`, `DiskFaultsIT`, `NetworkFaultsIT` and `ProcessFaultsIT`. The load of other
tests is no stated part of their workloads, but it exposed real defects, so the test was not shown to be wrong. The journal
records no run of the fixed product with four at once. A pass with three therefore does not show that the failure is fixed.
Restore the factor of 0.125, or add an equally strict test with a stated CPU load. Until then, that failure is open.

| Other change | Verdict |
|---|---|
| Objects in memory by default (be9df19) | Not less strict. The process tests already passed `--object-store-in-memory`. Benchmarks that did not pass it get a quieter disk, so their earlier results are not comparable. |
| A delay thread for each host (be9df19) | Acceptable. The configured delays, losses and cuts are the same; only the rig's own queueing is lower. That, and the load workers' new JVM options, also confound a comparison with the failed run. |
| `RandomRun` | Stricter: an offloaded lost acknowledgement no longer excuses a stall. Seed 14823 was added, and none was removed. |
| `RandomFaultTest`, `ProducerRetryTest` | Stricter: an added fault, and the replacement of the third review. |
| Planted bug `local-copy-ignored` | Its class was deleted. `follower-quorum-of-one` plants the equivalent defect. |
| The remaining edits of existing tests | They follow changed signatures and messages. No assertion was weakened. |

The change to three process tests at a time was reverted after this review. Four run at once again.

## Fifth review

By a model that wrote none of the changes from cb7a11d to 809d16d, from the diff of every test that existed at cb7a11d.

| Less strict | Lost check | Now |
|---|---|---|
| `FullTargetTest` (48a667f) | Its setup accepts a probe's answer as well as `SpaceLow`. The reason is valid, and its assertions are the same, but no other test required `SpaceLow` at all. | `SpillTest.reportsLowSpaceBeforeItRejectsAnEntry` |
| `MatcherTest` and `InMemoryStream`, replaced by `ExampleVenueTest` (3e2f590) | A matcher that resumes after rejected batches, and a sole matcher that restarts. A planted bug, in which the matcher ignores the position from `tryResume`, passed all five remaining cases. | Two directed tests with one matcher. The one with rejected batches finds that bug. |
| `SchemaFuzzTest` | It fuzzed a plain codec of `Checkpoint`, and no longer `Checkpoint.CODEC`, which production uses. | It fuzzes both versions of the real one. |
| `RandomRunTest.passesSeedsThatOnceFailed` | The seeds are the same, but the workload draws more random numbers, so they no longer produce the schedules that once failed. | **Not restored.** Any new message has the same effect. Only directed tests and planted bugs keep such a defect covered. |

| Other change | Verdict |
|---|---|
| `TargetDiskTest`: an empty bucket became one with only descriptors | As strict. The assertion proves that no entry was offloaded, and a descriptor's key is never an entry's. |
| `RecordingReader`, `RecordingProducer`, `ClientHost`, `FinalCheck`: `EXPIRED` is accepted | As strict. Each use is checked against the retained start, which is 0 without retention. Runs with retention check less of the old history, and are 25% of all. |
| `RandomRun`, `Workload`, `ProducerDriver`, `StreamHistory`, `Write`, `RarePath` | Stricter: operators, retention, tags, events and a check of the bucket. The limit for recovery after the heal is the same. |
| `SyncObserver` skips a stream without a history; `SimulatedCluster.expectEnd` | As strict. Only streams of the new tests lack a history or end. |
| `SimulatedConnection`, `SimulatedNetwork`: adaptive idle timeout | As strict. It is the product's class, and no test's limit changed. |
| `InMemoryObjectStore`, `FakeNode`, `TargetFixture`, `LocalTarget`, `ServerHost`, `FaultInjector`, `DiskDamage`, `ScriptedBroker`, `ScriptedStream` | They follow new messages and operations. The faults are the same, and a deletion can be late too. |
| `CounterBoundaryTest` | As strict. `LogSkip` is the same code. |
| `LogFormatTest`, `BatchTest`: the unsupported version is 3 | As strict. The fixtures pin the header that `LogFormatTest` no longer does. |
| `BadInputTest`, `MainTest`, `StreamCommandsIT`, `RequestTest` | As strict: new texts, fields and an exit code, each still matched exactly. |
| `LogFuzzTest` | As strict. It has one more seed, and writes through the method that the client now uses. |
| `FenceRepliesTest`, `SlowDisksTest`, `OrderBookTest`, `DemoCheckerTest`, `SchemaTest`, `Samples`, `HandshakeTest`, `S3ObjectStoreIT` | Stricter: only additions. |
| `ArchiveTest`, `TestLog`, `LogCursorTest`, `LogSearchTest`, `LinePublisherTest`, `ProducerRetryTest`, `BadInputIT`, `FrameReaderTest`, `HistoryCheckerTest`, `LoadSessionTest`, `ClockOffsetTest` | Only signatures and imports. |
| Planted bugs `one-fence-reply` and `outcome-not-final` | The same defects, on moved lines. |

The reviewer changed one newer test, and nobody else has checked that. `AcceptedLossTest` no longer requires that objects beyond a gap
are deleted, since they are now ignored, which a new case checks.

## Sixth review

By a model that wrote neither 1049a03, the rewrite of `stream accept-loss`, nor a6b79e5.

**The rewrite is sound, but the assessment lost records that it should keep.** The defect is older than the rewrite. `ChainSurvey`
ignored a whole replica once its target had found any corruption, or had failed one read. That is right for a takeover, which needs a
proof of the end, and wrong for a salvage, which verifies each entry. The runbook promises every record up to the first that no target has.

| New test in `AcceptedLossTest` | Before | Now |
|---|---|---|
| `combinesRecordsOfTwoCorruptTargets`: one disk lost, and one flipped bit at a different record on each other | 0 of 124 records kept | all kept |
| `keepsRecordsBeforeCorruptionOnOnlyRemainingTarget` | 0 kept | those before the corruption |

The survey now excludes a replica only for the index that it could not return.

Read without a finding: overlapping and late objects, entries beyond a closed segment's end, the permits, a change of owner during the
assessment or the continuation, a second loss, and the generation across the assessment. No test covers a second loss or a change of owner
at those two points. A lost write of an epoch that survives is reported as rejected, even if it was acknowledged: that is the accepted loss.

| Test change | Verdict |
|---|---|
| `AcceptedLossTest` no longer requires the deletion of objects beyond a gap | As strict. The deletion served to keep lost records from being read. The case still requires the exact end offset and reads the log with that object present. `ignoresLostRecordsWhoseUploadArrivesAfterTheLoss` also reads new records at such an object's offsets from the bucket. |
| `LongHistoryTest` (a6b79e5): zero requests became one | As strict. The one listing is awaited before the history exists, and the total must still be exactly one after the restarts. So they make no request, as before. |

### Findings that the feature review left

| Finding | Result |
|---|---|
| An outcome query for a write of a deleted stream was answered by a new stream of that name. | `WriteId` has the stream's id, which is never reused, and the client compares it with the route's. An id that the application builds without it still selects the current stream, as the guarantees state. Epochs that are unique across streams would close that too, but a new stream would have to start at another index than 1. |
| `BucketVerifier` accepted a data entry without records. | It calls the reader's `verifyEntry` instead of its own copy. `reportsADataEntryWithoutRecords` failed before. |
| `DeleteStream.deleteObjects` is always true. | Kept: the controllers' log stores the command in `ApplyCommand`. |

This review changed existing tests, which nobody else has checked. Expected `WriteId`s now include the stream's id, and
`TargetDiskTest`'s corruption moved to `PayloadCorruption`, where it flips the same bit.

## Races in tests that use real time

CI failed three times on tests that had passed locally. Its host can be ten times slower, and can freeze processes for 2 s.
So the tests with real threads, sockets or processes were read for races, and all but the five fault workload classes were
run under two conditions, about 100 runs in all:

- **Freezes:** SIGSTOP for 0.3 to 2 s, every 1 to 4 s, to some of a test's processes or to all, on 2 to 8 busy cores.
- **Starvation:** two cores, with the JVMs sized for 32.

Starvation alone failed no test. The author of these changes wrote this section; the seventh review checked them.

| Test | Failed runs before, after | Cause | Change |
|---|---|---|---|
| `WarmUpTest` | 2 of 2, 0 of 6 | Product: ten nodes on one starved loop timed each other out (75 changes of leader logged in one run, 3 now). A request timed out after 10 s of the warm-up's 60 s. By reading: each step waited for one particular owner. | The warm-up extends its silence timeouts, and follows the actual owner. The assertions are the same, but the test uses simple leak detection: paranoid detection doubled its time. The longer request timeout alone, my first guess, still failed 1 of 4. |
| `DemoIT` | 1 of 4, 0 of 2 | Product: a stall in the last 1.5 s rejected a gateway's last request, and the demo reported `FAILED`. | The gateway then sends up to 50 more. The check is the same. No deterministic test covers this. |
| `BadInputIT` | 2 of 2, 0 of 4 | Test: every background write had to commit within the default 1.5 s, which a failover may exceed. | The write timeout is 30 s. Each write must still commit at its exact offset, but a stall below 30 s no longer fails. |
| `TestbedIT` | 1 of 2, 0 of 1 | Test: a freeze looked like a dropped packet. | An expected packet may take 30 s instead of 1.5 s. The bounds on delays and the wait for a drop are the same. |
| `StreamCommandsIT`, idle timeout | By reading | Product: `consume --idle-timeout` reported an outage if it was connecting at that instant. | Exit code 5 needs 2 s without a connection. `ReaderMonitorTest` has the case. |
| `StreamCommandsIT`, others | By reading | Test: one write had 1.5 s, and `describe` could meet a takeover. | The write has 60 s. The test waits while the state is `recovering`, and then asserts the same. |
| `RawConnection` | By reading | Test: it sent no keepalive while a takeover delayed `ProducerReady`. | It answers keepalives during that wait, which is bounded by 30 s. |
| `RecoveryIT` | By reading | Test: after a failover objects can overlap, so the deletion of one may leave no gap. | It deletes every object that holds the middle record, and corrupts one of them. |
| `MonitoringIT` | By reading | Test: an election can replace the page's problems for a moment. | It waits for the same three subjects. |

One failure was the script's: a write committed while `StreamCommandsIT` had paused two targets. The logs show that the
script's SIGCONT had resumed one of them.

CI keeps about the last 4 KiB of the output, half of which was Maven's summary. `scripts/test` now ends with each failure,
its last command and the merged node logs (`FailureDetails`).

### Races that remain

| Test | Fails if | Exposure |
|---|---|---|
| `ContentionIT`, `rolling-restart`, the last windows of `zone-cuts` and `heal-flapping` | A freeze exceeds the write timeout: they require that nothing is rejected. | The whole window |
| `ContentionIT`, `target-restart`, `slow-disk`, `owner-pause`, `heal-flapping`, `controller-leader-kill` | A false failover happens: they count the owners. | The whole window |
| Workloads with `max_refusal_time: 2s` or `max_stall: 5s` | A freeze adds to a fault's own delay. | Each fault |
| `OperationsIT` | `storage-c` leaves the ensemble just before the kill, or `storage-a` is suspected just as its removal must be refused. | About 1 s |
| `BadInputIT` | Only the test's process freezes for 800 ms while a raw connection is open. | Milliseconds each |
| `LoadSessionTest` | A freeze at the start covers the whole run of 2 s. | About 0.2 s a test |
| `TestbedIT`, `VirtualNetworkIT`, `MachineIT` | A freeze hits a sample that has an upper bound. | Milliseconds each |

The first three rows are by far the most exposed. They are the limits of fault tests, so they are unchanged. A freeze is a
fault that those workloads do not declare, and the rig does not detect it.

## Seventh review

By a model that wrote none of the changes from 8eb68b7 to 3414ffc, nor 46c8a02, b34c310 and 33e8de8. It covers the section above. The
verdicts are from the diff; only the simulated and unit tests that this review changed were run.

| Less strict | Lost check | Now |
|---|---|---|
| `BadInputIT` (a77c438): a write timeout of 30 s instead of 1.5 s | 1.5 s was wrong, since a failover may take longer. But bad input that stalled another client for 29 s passed. | 5 s, the limit of P3. |
| `DemoIT` (29d70b8): up to 50 more requests | Each can take 1.5 s, so only the drain timeout of 30 s bounded them. A gateway that never resumed in the 10 s after the kill could pass. | No further request once 5 s have passed since the gateway's last acknowledgement. |
| `InMemoryObjectStore` counted only listings of one stream's prefix | `LongHistoryTest` would miss a restart that lists the whole cluster or all descriptors. | It counts all listings but the two kinds that a claim makes. |
| `ControllerAddressLoaderTest` replaces `ControllerAddressWatcherTest` | Invalid files and other ids are still checked. That unchanged addresses have no effect was not, and each node now applies them at its start. | `NodeOperationsTest.keepsConnectionsToControllersWhoseAddressesAreUnchanged` |
| `LogFormatTest`: the unsupported version is 4 | The edit is right. But no committed bytes pinned log version 3 or identity version 2. | A third data fixture. |
| `TestbedIT` (93a33f5): 30 s for an expected packet | The old timeout was also an upper bound on a delay between zones. It is no promise of the product. | Not restored. |

| Other change | Verdict |
|---|---|
| `StreamCommandsIT`, `RawConnection` (a77c438) | As strict. The results are asserted as before, and none is a bound on time. No keepalive is sent while a rejection is awaited. |
| `RecoveryIT` (a77c438) | As strict: the same exit codes and messages, for a gap that is now certain. |
| `MonitoringIT` (93a33f5) | As strict. One page must still name all three subjects. |
| `WarmUpTest` (251d8be) | As strict. No test fails on a report of Netty's leak detector, at any level. |
| `ReaderMonitorTest` (bde4aa5) | Only an addition. Exit code 9 still needs a reader that is connected and caught up. |
| `RandomRunTest` (c800990): seeds 101 to 130 replace 30 old ones | As strict. The old seeds had lost their schedules, the count is the same, and every run must now have records. |
| `LoadSession`, `MatcherTask` (c5429a8) | As strict. The missed deadline is recorded before the wait, and the checker's rules are unchanged. |
| `AcceptedLossTest`: 150 ms more before the heal | As strict. The pause establishes the precondition, that target c lacks records which a reader has, and the test asserts it. |
| `LongHistoryTest` waits for the claim | As strict. It precedes every measurement. |
| `CheckpointTest`, `TargetDiskTest`: keys from the cluster id on | As strict. That omits only the claim; every entry and descriptor is under the cluster id. |
| `AuthorizationTest` exempts `AnnounceIncarnation` on brokers | As strict. A broker adopts nothing from an inbound connection, and targets and controllers must still refuse it from a client. |
| `AdaptiveTimeoutTest`, `FullTargetTest` | Stricter. The moved assertions are all present. |
| `SimulatedNetwork`, `SimulatedConnection` | As strict. The throughput is unlimited by default, and the idle timeout is the same. |
| `InputLimitsTest`, `BadInputTest`: `allowsStale` | As strict. The lookup is only a means there. |
| `MainTest`, `RequestTest`, `RestoreTest`, `RetentionTest`, `ProducerEventTest`, `ScriptedBroker`, `TargetFixture`, `Launcher`, three planted bugs | They follow new fields, messages and lines. |
| 46c8a02: expected `WriteId`s have the stream's id | Stricter: one more field is compared. |
| b34c310: `VerifyTest.storeEmptyEntry` | As strict: the same object and assertion. |
| 33e8de8: `PayloadCorruption` | As strict. A fraction of 0.5 selects the same position. |

### Production code

One defect was found. A controller with an empty log forwards the leader's metadata before it knows the incarnation, so a new broker
could send a request to `ClaimedPrefix` with the incarnation -1. It then took its own cluster's claim for another's, or on an unclaimed
prefix stored a claim of -1, which locks out the cluster. Such requests now wait.

| Doubt, by reading | Effect |
|---|---|
| A claim is deleted, or is not copied to a new bucket. | Restarted brokers refuse their own objects. The manual now gives the repair. |
| `WorkPacer` gives tokens in a fixed order of streams. | Rolls that fail again and again could take them all. Other streams then wait to roll until they lose their quorum, and to start offload until a target is full. |
| 0437e42 changes what a logged `AdvanceRetentionClock` does. | After an upgrade, controllers that replay from different snapshots can differ in marks and in the retained start. Each start is valid by age. |
| A new target fills its disk with WAL files before it reaches a controller. | It cannot store its incarnation, and serves nobody until there is space. |
| A client's only bootstrap broker reaches no server. | It no longer gets a route to the other brokers. |

## Review of 48de082 to 597815e

By a model that wrote none of these changes. Each was compared with 48de082 and with the release, e377bc5. Nobody else has checked the
reviewer's own changes, which are in the last column.

| Less strict | Lost check | Now |
|---|---|---|
| `RecoveryReserveTest`, both tail tests, through 0586379 | The full targets had 15 WAL files instead of those that they had grown to, so a tail of 1.5 MiB fitted. One test failed, and the other passed too easily. | A backlog leaves six files free. The tails and assertions are the same. |
| `LoadIsolationTest`, through 4c375c4 | By reading: its WAL holds all 5 MiB, so the cold readers need no object, and the history scan satisfies the count of downloads. | It runs without trimmed reads. |
| `Workload` (edb99ce) waits again after a move | The reasoning is right; see below. But a move of one stream extended the wait of all. | 2aac97d, by another author, times each stream separately. |
| `BucketFaults` permits a vote | A vote is the design: before the first offload, nothing tells two empty buckets apart. Those runs were skipped before. But any number of votes passed, and at another location even after an offload, if no bucket was recorded. | At most one, and none after an offload. |
| `SpillTest`: the WAL has its full size | A WAL below its limit had proven that files are recycled. | It asserts that over twice the WAL was written without spill. |
| `WarmUpTest`: the ensemble contains two targets, and no leak detection | The killed target now restarts, so the final ensemble no longer proves the roll. The warm-up still fails without one. | Not restored. Only the removal of that step would pass. |
| `LongHistoryTest`, `InMemoryObjectStore` | Stricter than 48de082, which did not count listings of 1,000 keys. Less strict than e377bc5, which allowed one request, because the scans are new. No bound depends on the history's length. Listings of two keys by a bucket check are not counted. | Not restored. |
| Scenarios that end with `verifyHistories` | Offloaded entries can now come from a target, so fewer are read back from the bucket. | Not restored. `ArchiveCluster` forces such reads, and every random run checks the bucket. |

| Other change | Verdict |
|---|---|
| `RecoveryReserveTest.rejectsTransmittedWritesWithNoSpace` | Stricter. It requires a write that was unknown, as before, and checks the reason of every rejection, from two zones. It no longer has records of 32 KiB, which the takeover test has. |
| `ResourceCheck` counts spill files in the whole data directory | Stricter than 48de082. Unlike e377bc5, it omits `/mount-N`, which only `DirectoryFaults` creates. |
| `SpillTest` expects `NO_SPACE` instead of `DISK_FAILED` | As strict. Missing files no longer count as free, and the recovery is still asserted. |
| `SegmentProtocolTest` locates a trimmed entry instead of reading it | As strict. It is readable by design, and `TrimmedReadTest` checks when that ends. |
| `StatusCheck` resets timestamps | As strict. It does so only in runs with shifted process clocks, and only for a problem that is new. |
| `ArchiveCluster`, `ProducerRetryTest`, `Sampler`: without trimmed reads | They keep the precondition. In random runs, a quarter do. |
| `FullTargetTest`, `CrashPropertyTest`, `MissingDataTest`, `PageDirectoryTest`, `RecoveryIT`, `SecureClusterIT`, jobs in `Workload` | Stricter. |
| `BucketFaultTest`, `RetentionRaceTest`, `TlsCluster`, `TargetFixture`, `LogSearchTest`, `DistributedRunIT` | The same assertions, with moved helpers or new parameters. |

**Seed 793 at a34686c was the checker's fault.** The clients ended at 36.401 s, balancing moved the stream at 37.376 s, and the check ran at
38.923 s. A new owner resets the timers, as client.md states, and these last up to 2 s. With only edb99ce added, the seed passes.

**Two failing tests were right, and are unchanged.** `RepairSpaceTest` found a third copy that kept its space
([upload-handover.md](upload-handover.md)). `MonitoringServerTest` found that the JDK reads the HTTP limits once, so they were lost if the
warm-up's server came first. A real server starts them in the other order.

## Review of three checkers of the simulation

| Change | Checked by | Verdict | Now |
|---|---|---|---|
| edb99ce: the wait for session timeouts restarts at a move, once more than there are streams | Seed 438 at cf7ecd4; at b4e8c56 and 54ad04c its trace differs, and it passes. | **The checker was wrong.** The clients stop at 38.04 s. Balancing moves `stream-0` at 39.26 and 40.26 s, and a pin moves `stream-1` at 39.53 s. The checker then gave up waiting, and judged 2 ms after a move. The manual says that a new owner resets the timer. It was also **too lax**: one stream's move extended every stream's deadline. | Each stream is judged 2.5 s after its own last change of epoch, and one that keeps moving for 10 s fails the run. Seed 438 passes at cf7ecd4 with the same three moves. |
| The run resets timestamps at its end after a `CLOCK_JUMP` | Reading | It cannot hide C1 for `WRONG_CLOCK`: those runs never reset, and `TimestampCheck` judges each entry when it is sent. But it was **too wide**: a single jump on one host, which is C1 itself, switched off that check and permitted the reset. | Both need wrong clocks on two hosts. |
| `withoutTrimmedReads` in `ArchiveCluster` and `ProducerRetryTest` | The 107 tests, with trimmed reads on | As strict. No assertion changed, and the tests reach the object store as before. With trimmed reads, 101 pass. The other 6 expect an error or a delayed acknowledgement, which a read from the targets avoids. | Unchanged. Three quarters of the random runs have the production setting. |

## Review of 105d879 to 97193e6

By a model that wrote none of these changes. The verdicts are from reading, and no test was changed for them. The failed seeds are in
[simulation.md](simulation.md#planted-bugs-after-bucket-identity-and-the-recovery-reserve).

| Change | Verdict |
|---|---|
| `Workload`: a deadline for each stream's sessions | Stricter. The assertion and the 2.5 s are the same, a move extends only its own stream, and a stream that keeps moving fails the run. As before, all sessions get the longest timeout, so one of 1 s can end 1.5 s late unnoticed. |
| `BucketFaults`, seed 700724: a deleted stream's objects do not count | The checker was wrong: those objects are deleted, so only the location remains, and that still counts. Slightly wider than necessary: it also permits the one vote before the deletion, or if another stream first offloaded during the fault. A claim or a record still fails. |
| `OperatorDriver.isRequiredVoter`, seed 592 | A change of the workload after a failure, but the expectation cannot be met. Without an offloaded object or a second voter, a wrong empty bucket equals the right one whose markers have expired, and `FirstOffloadTest` requires offload to that. Only the journal stated this limit; object-store.md now does. **Coverage is lost:** no random run removes either of the first two brokers before the first offload, even without a wrong bucket. |
| `RecoveryReserveTest`: a backlog leaves six files free | As strict. The tails and assertions are the same. Six files are 1.5 MiB, so the tail of 1.5 MiB cannot fit beside the headers and the last file, and that test requires both problems. The tail of 512 KiB must fit. No test locates the limit between the two. |

## Review of 3dceff3 to 1ec8ece

By a model that wrote none of these changes. No real-process test was run.

| Change | Checked by | Verdict | Now |
|---|---|---|---|
| `SnapshotRandomFaultTest` (17e0a08): a refused version is excluded only from later loads | The original assertion fails seed 5 of seeds 1 to 10. | **Less strict, and it hides a wrong outcome.** A store committed, was loaded, was replaced by a successor's, and then failed as fenced. `Upload.confirmRefusal` lists only current snapshots, so it cannot see that commit. No data is lost, and no later load returns it. | Not fixed, and the assertion is not restored. snapshots.md states the case. |
| `AcceptedLossTest` (8a67f3d): no corruption in files with under 16 KiB of payloads | Both forms pass 30 seeds, and the original also passes at 8a67f3d. | The failure was **not reproduced**. Its explanation is plausible: some last files have 800 bytes of payloads, and an entry that is corrupt on both targets has no copy. But **coverage was lost**: neither target's short last file was corrupt. | One target's is again. 30 seeds pass. |
| `HeaderWatermarkTest` (8a67f3d): objects after the header are discarded | The original misses its precondition in 2 of 15 seeds, the replacement in none. | The test was wrong, and the replacement is as strict. | |
| `RevertedDirectoryTest` (8a67f3d): waits until the problem names `target-a1` | The original passes at bfdea80. | The test was wrong: the problem lists the nodes that have connected so far. The text and the timeout are the same. | |
| `ConnectionTest`, `EventLoopTest` | Reading | As strict. The leak check is still exact, and each case also runs with a socket thread. | |
| `VoteGateTest`, `RandomFaultTest`, `RecoveryIT` | Reading | Stricter. | |
| All others | Reading | New cases, moved helpers, or expectations that follow an intended change. | |

### Credits

[That design](credits.md) is removed, and 1253ad3 restores every test. `OverloadTest` kept its limits, timing, workload and seed. These changes, which were only read,
need attention if it returns.

| Change | Verdict |
|---|---|
| `ProducerFailoverTest`: slow start may take 210 ms instead of 70 ms | **Less strict.** |
| `AdmissionControlTest` is deleted | **Coverage is lost.** `BacklogLimit` has no unit test. `BottleneckTest` slows the owner once, not repeatedly. |
| `SegmentProtocolTest`: a full write queue rejects nothing | **A bound is lost.** The target accepts entries beyond its credit, so only the sender limits the queue. |
| `RecoveryReserveTest`: a tail of at least 512 KiB instead of 1.5 MiB | The same burst, and a stricter outcome. It no longer checks the report of, or recovery from, a tail that does not fit. |
| `ProducerRetryTest`, `MissingDataTest`: slower disks | They reach the precondition, and the final assertions are the same. |

### The socket thread (9caaf34)

Nothing was changed. Reading found no deadlock, buffer leak or reordered input.

1. **`NettyRuntime.close` drops output that the socket would accept**, contrary to its Javadoc. `writeFrames` skips a connection until the socket thread has confirmed the previous write,
   and `requestStop` flushes once. To reproduce it, send 62 KiB and a small message on a dialed connection, and close the runtime: the second is lost on both drivers, and only with a
   socket thread. A server halts instead of closing its runtime, so only the warm-up and tests are affected.
2. **A close can overtake a write**, by reading. Writes use Netty's task queue, and `closeSocket` uses the loop's own. A refusal during the handshake can so lose the `HELLO` from which the peer reports the mismatch.
3. **Timers can precede input that has arrived**, by reading. If only the socket thread is descheduled, the loop counts silence on every dialed connection. After a pause of the process,
   its timers can run before that thread has read.
4. Among the unit tests, only `WarmUpTest` combines TLS with a socket thread. Refusal, expiry and renewal run without one.
