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

Since the [overload fix](bug-overload-fails-accepted-writes.md), a producer below its share can be refused while an overload sets in. The existing test measured only later.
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
| `BlockedDeletionTest` | No longer stored a snapshot | It stores one again. Its assertion on a stream's prefix is an expected failure, since [that fix](bug-temporary-keys-in-stream-prefix.md) was undone. |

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
| A tester's history checker, `snapshot-wrong-failure` | It accepts `PRECONDITION_FAILED` for a store that overlaps a deletion of that stream and name. That is the cost of [an earlier fix](bug-delayed-commit-follows-deletion.md), and a failure that 68925da did not have. One gap remains: a deletion with an unknown result excuses that code for every later store of its name. The name `kept` is never deleted and keeps the old rule, and a refused store must still never be loaded. |
