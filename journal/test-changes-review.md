# Review of the tests that changed from 744635c to 406d5f4d

A model that wrote none of the changes read the changed lines of the existing tests, checkers, generators, planted bugs and `spec/`.
This continues the [earlier review](changed-tests-review.md). Verdicts on old forms come from reading, unless marked "ran". It ran neither Spin nor the planted bugs, and did not decode `schema-golden.txt`.

## Weaker, and now tightened

| Test | Change | Now |
|---|---|---|
| `BucketFaultTest` | The stale copy omitted temporary `.claim` keys | It is a whole copy again. |
| `BlockedDeletionTest`, `SnapshotTest`, `CheckpointTest` | The key filters hid `.claim` keys and generation markers | No such copy survives a deletion or a sweep, and a busy stream has at most three of these keys. |
| `RetentionTest` | One object at any moment of 10 s, instead of at their end | Also within 2 s, 10 s later. |
| `LongHistoryTest` | A seek's bound no longer counted proven listings | A seek may overlap one. Ran: under the old, joint bound, two cases have one listing too many. That is probably the confirmation of the new owner's object. |
| `AcceptedLossTest` | The new corruption could find no write | It must corrupt a file. |

## A promise that a fix broke

Since the [overload fix](bugs/overload-fails-accepted-writes.md), a producer below its share can be refused while an overload sets in. The existing test measured only later.
`OverloadTest.refusesNoSlowProducerAtTheStartOfAnOverload` is expected to fail.

## Changed with the intended behavior

| Test | Verdict |
|---|---|
| `UnreadableCopyTest` | The old case required a takeover that cannot tell an uncommitted tail from an acknowledged one. The new one requires the wait, the resumption and every write. |
| `AlternatingEndpointTest`, `BucketFaults` | No response tells a bucket from its complete copy, so either may win. One server must have every counted object. |
| `HeaderWatermarkTest` | A command is confirmed only by targets whose disks work. It is still applied during the blocked takeover. |
| `ArchiveTierTest` | An archived stream is omitted and named. The refusal without `--on-gap` is now in `RestoreCommand`, where no test covers an archived object. |
| `DamageScopeTest` | A failed read is `UNAVAILABLE`, not corruption. The cases now also require the entries after the reads recover. |
| `OperationsIT` | A transmitted write may be unknown first. Its outcome must still be `NO_SPACE`. |
| `SnapshotFaultTest` | Both accepted messages are true, and the code and the stored snapshot are checked as before. |
| `SyncObserver` | A fence's reply reports the synced index, as a notice does. It matches replies by request id, which a broker's links and runs can share. |
| `AuthorizationTest` | A ping needs no right, and returns nothing. |
| `S3UploadTest`, `CredentialsChainTest`, `LateOutcomeTest`, `ExpiryRuleTest` | The old forms asserted the bug. |
| `LoopbackTest` | The fix for blocked listeners was undone, so its cases are gone, and the original case is expected to fail again. |
| `FalseRefusalTest` | Its slow link moved to `SlowUploadTest`, with a real broker. |
| `InMemoryObjectStore`, `ObjectDamage` | A late put must equal the content before the injected corruption. |

`RandomRun` and `RandomRunTest` are stricter, though a new fault kind changes every seed's schedule. The other changes add cases or follow new signatures.

# Review of the tests that changed after 875261d6

Another model that wrote none of the changes read all changed lines of the existing tests, checkers, planted bugs and `spec/`, up to 23f7584e.
It ran each tightened case, on the fixed code only. It did not run Spin or `ContentionIT`, and did not decode `schema-golden.txt`.

## Looser, and now tightened

| Test | Change | Now |
|---|---|---|
| `BacklogReadTest` | The companion of the expected failure allowed the watermark 1.5 s after an upload, and had no bound on its lag | 0.9 s for both, the lag within the original 5 s. Twelve schedules gave 0.57 to 0.84 s after the upload, and a smallest lag of 0.57 to 0.82 s. |
| `OperatorCommandTest` | A delayed drain or move was no longer applied before the assertions | It is applied, and nodes and streams must be unchanged. |
| `DelayedCommandTest` | Required the success of a superseded command, but not that the later one stands | It requires both. |
| `UnreachableOwnerTest` | The replacement with the old fault loaded at most two zones, for 5 s | A case has the old fault, load and 6 s, and requires exactly one change of owner. |
| `ExpiryRuleTest` | Misrouted four of five listings instead of every unproven one | A case misroutes every unproven one again. |
| `BlockedDeletionTest` | No longer stored a snapshot | It stores one again. Its assertion on a stream's prefix is an expected failure, since [that fix](bugs/temporary-keys-in-stream-prefix.md) was undone. |

`BacklogReadTest.offloadDrainsBacklogUnderLoad` is unchanged, and expected to fail. None of the twelve schedules met its 0.5 s. That is a regression, and the cost of a fix of lost data.

## Changed, and accepted

| Test | Verdict |
|---|---|
| `SnapshotOutcomeTest` | Brokers relay the version across the cut, so the targets' manifests must hang too. The assertions are the same. |
| `ContentionIT` | Default JVMs are the original configuration. The limit of two processors had been added after failures, but one of its last two runs failed too, and no test runs this workload with it now. |
| `RandomRun`, `StatusCheck`, `ObjectDamage` | Streams with a retention are damaged too, so an expiry of that record is a valid outcome. The expiry checks end at that last phase. `SPILLING` does not earn the longer recovery time. |
| `RetentionTest`, `InMemoryObjectStore`, `ShortListingTest`, `SlowSpillTest`, `ControllerFailureTest`, `MissingDataTest`, `LongHistoryTest`, `FailingUploadTest`, `SessionTimeoutTest` | The old cases keep their limits, and gain conditions or variants. |
| Planted bugs | Ran the four adapted ones. At 81ee548a, seed 6 finds `proposal-before-copy`, seed 13 `retention-loses-checkpoint`, and `JointCommitTest` `no-joint-commit`. At 23f7584e, seed 32 finds `watermark-skips-upload`. These seeds pass without the patches. |
| `spec/` | New behaviors and cases, with the same invariants and bounds. |
| A tester's history checker, `snapshot-wrong-failure` | It accepts `PRECONDITION_FAILED` for a store that overlaps a deletion of that stream and name. That is the cost of [an earlier fix](bugs/delayed-commit-follows-deletion.md), and a failure that 68925da did not have. One gap remains: a deletion with an unknown result excuses that code for every later store of its name. The name `kept` is never deleted and keeps the old rule, and a refused store must still never be loaded. |

# Review of the tests that changed after 87bffb5f

A third model that wrote none of the changes read all changed lines of the existing tests, checkers and fault generators, up to 0c4b6d34.
It did not run `S3ObjectStoreIT` or the planted bugs, and did not decode `schema-golden.txt`. The tightenings below were written by this model, and ran on the fixed code only.

The previous review's tightenings (d3af87a7) only add assertions, cases or workload, or lower a limit. `BlockedDeletionTest` appends as many objects as before, through the snapshot's producer.

## Looser, and now tightened

| Test | Change | Now |
|---|---|---|
| `EndpointSwitchTest` | The wrong bucket could get any number of keys under `.watermarks/` | At most one, at the end of a misrouted upload. The cluster's bucket must have the watermark's marker. The old assertion cannot hold: that marker is stored before the confirmation detects the switch. |
| `InMemoryObjectStore` | Listings of `ALL_KEYS` counted as steps of a scan, so `LongHistoryTest` and `CatchUpTest` no longer required zero descriptor lookups and sweeps | Those count again, and so does a reader's repeated listing. A sweep that starts among a stream's objects has the arguments of a scan, so only the scan's limit in `LongHistoryTest` bounds it. |

## Changed, and accepted

| Test | Verdict |
|---|---|
| `TargetsCutFromControllersTest` | The fault, its duration and the load are the same, and writes must now resume with a limited spill. It also requires `DEGRADED`. Two new cases require `too_few_nodes` once writes stop. |
| `OlderMetadataGapTest` | Deleting the markers keeps the case on the mechanism that it tested before. A new case covers the markers. |
| `OverloadTest.refusesNoLargeProducerWhileAllSyncsAreSlow` | The original workload runs first, and four more have the same limit. |
| `FailingUploadTest.movesStreamsRarelyWhileAllBrokersAreRefusedSomeUploads` | Its fix was undone, so it is expected to fail, with the same limit. |
| `S3ObjectStoreIT` | The comparisons ignore only a new field, which has its own case. |
| `RarePath` | It follows the message that a repair now sends. |
| `BootstrapNameTest`, `ExpiryRuleTest`, `RecoveryReserveTest` | The old cases call extracted helpers with the same faults and limits. |
| `BucketGateTest`, `BlockedAssessmentTest`, `StalledCommitsTest`, and one case each of `ExpiryRuleTest`, `FailingUploadTest` and `OlderMetadataGapTest` | They lose `@ExpectedToFail`, and no assertion. |

## Expected failures

`BacklogReadTest.offloadDrainsBacklogUnderLoad` began to pass, although its bug remains. With seeds 1 to 10, the watermark's smallest lag within the 5 s was
486, 596, 815, 797, 643, 1,087, 716, 655, 691 and 679 ms. The case now requires the same 0.5 s of all ten seeds.
Seed 6 also misses the 0.9 s of `watermarkLagFallsBelow900MillisUnderLoad`, so that limit holds for most schedules, and not for all.

Each new expected failure was run, and fails at the assertion that states its bug:

| Test | Failure | Control |
|---|---|---|
| `AlternatingEndpointTest` | The original lacks a counted object | Passes without the misrouting |
| `ExpiryRuleTest`, pages of one key | The snapshot's parts have expired | Passes without the misrouting |
| `FailingUploadTest`, a busy stream | The offloaded offset is 0 | Passes without the busy stream's appends |
| `FailingUploadTest`, all brokers refused | 8 moves, against a limit of 3 | Not run |
| `BrokerLinkOverloadTest` | 392 unknown or rejected writes | 360 to 392 with four other seeds. Not run without the padding. |
| `OverloadTest`, below the share | 508 refusals | Not run |
| `ThrottledOffloadTest` | 126 `NO_SPACE` results | Its two controls pass |
| `RecoveryReserveTest` | No acknowledgement within 10 s of the object store's return | Not run |

## Later commits, up to 03971fd9

They change no existing assertion. `FaultSchedule` gains a fault, which shifts the schedules of the seeds that reach it. Its pauses count toward the limit of active faults while they last.
The four new expected failures were run at e50ef007, and each fails at its last assertion:

| Test | Failure |
|---|---|
| `EvictionOrderTest` | Writes are rejected with `EPOCH_ENDED`. Its control passes. |
| `FailedPathTestsTest` | No handover within 5 s |
| `PacedRollTest` | 468 of 600 streams are in three zones after 16 s |
| `SpaceOverloadTest` | The owners' epochs are 3, 2 and 3, instead of 1 |
