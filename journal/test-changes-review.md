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
