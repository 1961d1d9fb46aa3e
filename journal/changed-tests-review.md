# Review of the tests that changed after 68925da

A model that wrote none of the changes read the removed and changed lines of the existing tests, generators, checkers, planted bugs and `spec/`, up to 744635c.
It ran the old form of the four tests marked "ran". The other verdicts on old forms come from reading. It ran neither Spin nor the planted bugs, and did not decode `schema-golden.txt`.

## Weaker, and now strict again

| Test | Change | Verdict |
|---|---|---|
| `StorageCapacityTest` | Accepted a checkpoint from before `SpaceLow` | Ran: the old form passes. Restored, with the three seeds. A probe's reply can precede `SpaceLow` in other seeds, according to the change's author. |
| `SnapshotFaultTest` | Waited 1 s before the load | Ran: the old form fails, since a late manifest upload triggers the test's fault again. The test now disables the trigger and loads at once. The failure also showed the defect below. |
| `RevertedDirectoryTest` | No longer required that writes resume | `DATA_LOST` for the old clients is intended. A new producer must now get an acknowledgement within the old limit. |
| `StreamOperationsTest` | The two write ids differed in their epoch too | It also queries an id that differs only in `streamId`. |
| `OperatorCommandTest` | Applied a refused command before it asserted that the command has no effect | A refusal is now recorded. The test requires unchanged streams, and unchanged identity, status and mode of each node. |
| `FailoverTest` | Counted rejections from before the takeover | Ran: the old form counts none, since targets now notify the owner at the fence. No defect. Only rejections to the old owner count now. |

## Open defect

If the endpoint starts to lead to another bucket between two bucket checks, the load of an intact snapshot fails with `UNREADABLE`, not `UNAVAILABLE`.
The broker takes a part that the wrong bucket lacks for a lost one. No fix was tried.
`SnapshotFaultTest.reportsWrongBucketDuringLoadAsUnavailable` is expected to fail.

## Changed with the intended behavior

| Test | Verdict |
|---|---|
| `ProducerEvictionTest` | Ran: the old form fails, with 42 entries in 20 s at a retention of 1 s. It forbids the refresh that [protects an idle stream](bugs/idle-stream-expires.md). The new form still requires 20 s without an offload. |
| `NodeOperationsTest` | A controller at an unknown address is `DOWN` with `duplicate_node`, not `JOINING`. The stall limit is the same. |
| `RecoveryTest` (storage) | Offloaded damage is now forgotten, so the test recycles the file by a spill. The assertions are the same. |
| `SegmentProtocolTest` | A full write queue defers entries instead of rejecting them. The old bounds moved to the fence test. |
| `ClusterStateTest` | A copy of a segment's last entries is now valid, and the old input has its own test. |
| `BucketGateTest` | An election needs a second broker. A sole broker has its own test. |
| `CheckpointTest`, `TargetDiskTest`, `SnapshotTest`, `SnapshotCluster` | The key filters and indexes allow for new objects. The bounds are the same. |
| Format, handshake, fixture and command tests, `PackageDependencyTest`, planted bugs | They follow new versions, fields, messages, package order and context lines. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `RecoveryReserveTest` | Keeps all old cases, and adds larger ones and an expected failure. |
| `MissingDataTest`, `AdmissionControlTest` | Additions only. |
| `TargetFixture` | Only the scripted controller's name changed. |
| `StreamHistory` | An epoch is no longer an index, so the same bound applies to the index of its open entry. |
| `ReadTrace`, `BucketFaults`, `ObjectDamage`, `OperatorDriver`, `ClientHost` | Each lost an exemption or a retry. |
| `SnapshotRandomFaultTest`, `WalFuzzTest`, `LogFormatTest`, `LogFormatFuzzTest` | More seeds and no load of any refused version; intact but invalid frames are refused, not dropped. |
| `RandomRun`, `FaultSchedule` | The timeouts are the same, and the new exemptions cover only new faults. New draws change the run of every seed. |
| `spec/` | More behaviors and cases, with the same invariants and bounds. |

The new faults have gaps. Clients in a throttled zone need not progress, no fault starts at a duplicate process,
and the end of a bandwidth limit resets the busy connections, which would hide a stall that only a reconnect ends.

## After 6385c03d: the archive, the offline tools and the schema

Another model, which wrote none of these changes, read each removed or changed line of those tests up to b903cab6, and the changes of `docs/guarantees.md`. It ran no old form of a test.
It found no test that is weaker for behavior that the product still has. It did not review the tests of overload, rolls, caches and scheduling.

| Test | Change | Verdict |
|---|---|---|
| `LostContinuationTest` | Two expected failures pass. The case that resumes no longer loses offloaded records, and no case requires two origins before the objects are put back. | Stricter. The old case expected those offsets to be reused, which was the bug. Its setup remains in two cases: the stream must wait, and resume once the objects are back or the markers are deleted. Both now compare the records, and the first requires the old report of `verify`. |
| `AlternatingEndpointTest` | The expected failure that required the original bucket to win is deleted. | Accepted. It never passed, and [no design can pass it](stream-end.md#two-cases-without-a-fix). The case that requires all objects in one of the two servers is unchanged. |
| `ExpiryRuleTest` | An expected failure passes. | Stricter, with the same body. |
| `WatermarkMarkersTest`, `SelectiveUploadFailureTest` | New types and signatures | As strict. |
| `VersionListingTest` | The keys are in a stream's directory, and one comparison ignores the new `listingMillis`. | Stricter. The old prefix `venue/` has its own case. |
| `WatermarkMarkerTest`, `ArchiveCluster` | The fault also applies to copies, since a marker is now one. | As strict: the old fault would no longer trigger. |
| `OlderMetadataGapTest`, `AcceptedLossTest`, `S3UploadTest`, `InMemoryObjectStore`, `RandomRun` | Additions. The store's clock no longer starts at 0, which means an unknown time. | As strict. A run without an upgrade has no new draw. |
| `SchemaTest` | Decodes and encodes the released samples, where it compared new samples with a golden file. | As strict for clients and stored types: each remaining line is one of 6385c03d. The 11 enums moved to the schema files. The 56 messages between servers have no fixed bytes until version 4 is released, since servers refuse version 3. |
| `FormatVersionTest` | The new code generated the files of version 3. | Stricter, since any addition without `@Since` fails. The reviewer generated four of them with the code of 6385c03d. The controller log, the checkpoint and the manifest are equal, and the wire format is a subset without the servers' messages. |
| `DataFixtureTest` | The start of the cluster moved. | As strict. The old fixtures have the same bytes. |
| `DelayedCommandTest`, `NodeOperationsTest`, `WireVersionTest`, `HandshakeTest` | The cases of wire version 2 are deleted, or use version 3. | They follow a **withdrawn feature**: clients of 0.2.0 are refused, as the changelog says. |

`docs/guarantees.md` excludes two more faults of the object store. Both were open known issues, and the reviewer agrees with both proofs. No other promise changed.
One new sentence promised too much: that `accept-older-metadata` reports lost objects and markers "while one target has its disk". That target must have stored the watermark, which it does not
while it is down, or before an upgrade is finalized. The sentence now says so.

Two later commits, 8c5f239c and f3533694, **loosened** tests that are themselves newer than 6385c03d. `WritePacerTest` now allows refusals of 25% of the accepted writes at a server's limit, instead of 5%,
and 200 writes in 10 s while all are refused, instead of 130. `S3UploadTest` needs 40 refusals to start the pacing, instead of one. That is the price of a changed design, which keeps its rate
if a server refuses a fixed share of the writes, and has a new case for that. The lower bound of the throughput is the same.

## The tests that changed after 5a7a8a68

A model that wrote none of these changes read each removed or changed line of the existing tests and workloads, up to 3526edb4. It ran no old form except the one that it restored.
It read the new simulation tests of rights, restarts, late routes, many producers and the empty standby for assertions that cannot fail, and found none. `docs/guarantees.md` is unchanged.

| Test | Change | Verdict |
|---|---|---|
| `RandomUpgradeTest`, `UpgradeDriver` | With schema version 5, the previous level became 4, and the setup of level 3 was deleted. | **Weaker, and restored.** An upgrade from 0.3.0 is still supported, and no random run covered it, while CI ran level 4 twice. The test again starts at level 3, with its 12 seeds and assertions. `--level previous` covers level 4. |
| `UpgradeTest` | Its first case runs on both releases' data. Two cases moved from level 3 to 4. | As strict. The two cases depend on no level, and level 3 keeps every other assertion. |
| `RarePath` | Decodes an update of the previous version if the current one fails. | As strict. It only counts paths, and an update of neither version still fails. |
| `HandshakeTest`, `FormatVersionTest`, `OperatorCommandTest` | New version numbers | As strict or stricter: version 4 is now frozen, and a finalization from 3 to 5 has a case. |
| `BackgroundSchedulerTest` | A tail reader's fetch now runs while the rate is in debt. | Follows the [intended change](reader-window.md#the-lag-at-twice-the-peak-was-a-threshold-effect). The list is still exact, and `TailReaderTest` keeps its limit for appends. |
| `PinningPolicyTest` | A thread is released at its tenth contended sample, instead of its first. | Follows the intended change, and is as exact. |
| `SimulatedConnection` | A read ends after 15 ms of simulated CPU time. It was [added](simulated-cpu.md#the-time-limit-of-a-read) after two overload tests had failed. | Accepted, with a caveat. The real transport has had that limit since 6f0d6448, and the tests keep their seeds and limits. But it checks the time after each buffer of up to 256 KiB, and the simulation after each message, so the simulated limit is the more exact. Before the change, the two tests failed on 2 and 3 of 8 seeds, according to the model that ran them. Other seeds were not run after it. |
| `SchemaTest`, `SlowBrokerTest`, `WarmUpScheduleTest`, `SyncObserver`, `TargetFixture`, `ClientHost`, `TlsCluster` | New signatures, pages and extracted methods | As strict. |

The random runs have no rights file, so their brokers never wait for the stored rights, as every broker with TLS does. With a temporary rights file, seeds 1 to 9 passed; mixed versions and a standby were not run that way.
