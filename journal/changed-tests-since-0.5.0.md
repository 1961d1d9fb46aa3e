# Review of the tests that changed since 0.5.0

A model that had written none of the changes read the difference of every test, checker, planted bug and rig class that has changed since c24bc33a. It did not run the planted bugs.
Files that only gained cases are omitted. No limit, timeout or seed of an existing test has changed.

| Test | Change | Verdict |
|---|---|---|
| `WriteIdTest.verifyWriteIsUnknown` | It chose the expected error by the cluster's own origins. | **Weaker, and restored.** A restore that lost its origin would have passed. Each case now names its error. |
| `RestoreTest`, `AcceptedLossTest`, `ProducerEvictionTest` | A lost write gives "may have been committed" instead of a rejection or "no such epoch". | As strict. The old answers were [the bug](bugs/lost-write-reported-as-rejected.md). |
| `WriteIdTest.findsNoWriteOfStreamThatTheBucketLacked`, ids in `RestoreTest` and `DroppedTombstoneTest` | A restore skips stream ids. | As strict. Three other cases still ask for a write whose stream id and sequence are in use. |
| `EarlyPromotionTest`, `FailbackTest` | A new stream has one of two ids, instead of one. | Accepted. The incarnations choose between them, and `GenerationIdTest` requires that two clusters differ. |
| `StoredRightsTest` | An isolated broker refuses for its lease, and a poll of 0.4.0 brokers fails. | As strict. It still requires that nothing is forwarded, and the poll's success was [a bug](bugs/old-broker-renews-endpoint-lease.md). |
| `KafkaEndpointIT` | Duplicates get their offset, every record has one, a first gap gets a retriable error, and the connections stay open. | Stricter for offsets. Both gaps still append nothing, and `KafkaProduceIT` requires the final error for a repeated gap, though only within an epoch. |
| `KafkaLossIT` | Three epochs are refused instead of one. | Stricter. |
| `FailbackCheck`, `StandbyRun` | The promoted cluster also expires and deletes, and runs with a retention fail back. | Stricter. A kept stream has all the earlier checks. The checks of the retention stop only where those runs used to end. |
| `RandomRun`, `SwitchoverRun` | Revocations, and an expiring stream. | Stricter. The new draw of `SwitchoverRun` gives each seed another schedule, but no check is removed. |
| `monitoring/alerts-test.yml` | Two cases have an `up` series for an instance that they already had. | As strict. Their expectations are unchanged, and the input without it now has a case of its own. |
| The rig's `WorkloadRun` and `Workload` | The prewritten memory includes the spill, which made a failing workload pass. | Accepted as [a repair of the rig](bugs/rig-omits-spill-memory.md): load, faults and limits are unchanged. It removes an accidental slowdown of all targets, which the product handled badly. That is now a known issue. |
| `VersionListingTest`, `PageDirectoryTest`, `PrefetchWindowTest`, `ClientConnectionTest`, `NamedReaderTest`, `ArchiveCluster`, `ControllerRollback`, `ExpiryRuleTest`, `TestDeployment`, `KafkaEndpoint`, the simulated network, `retention-loses-checkpoint.patch` | Arguments, visibility, moved code or indentation. | The assertions are unchanged. |

## Later changes

Another model, which had written none of these changes, checked them by reading. It ran no test.

| Test | Change | Verdict |
|---|---|---|
| `LateRouteTest.movesNothingWhenAllPacketsOfAllNodesAreLate` | The fault starts 4 s later, after the first balancing. | As strict. By its author's runs, the old test failed without a fault. Seed, load, delay, window and assertions are unchanged. The placement is now balanced, but the window lies in the 4 s after a move, in which `Balancer` uses its smallest tolerance and no delay. |
| `KafkaGroupIT.groupsLeaveNamesForOtherReaders` | The setup creates its 899 names 100 at a time, and retries on `UNAVAILABLE`. | **Weaker in its setup.** It no longer sends 899 concurrent requests, and it accepts `UNAVAILABLE` without checking that the owner changed, which was only inferred. It injects no fault, and its assertions on the limit are unchanged. Restored as the reviewer proposed: one burst, repeated only after a change of owner. |
| `KafkaGroupIT.overtakenCommitChangesNothing` | Also offsets 15 and 10. | Stricter. |
| `ConnectionTest.becomesWritableOnlyAfterPeerReads` | The peer first reads the server's handshake. | As strict. The queue starts empty, and the exact watermark and the timeouts are unchanged. |
| `ConsumedStreamTest` | After a failed sync, the next one must fail too. A new output checks the success. | Stricter. The old cases saved a position after a failed sync. |
| `WriteIdTest.verifyWriteIsUnknown` | Each case names its error. | As strict as in 0.5.0. This is the restoration above. |
| `StandbyIT` | The failback must also export a snapshot that was never copied. | Stricter. |
| `KafkaLossIT` | Two more members must recover from the loss. | Stricter. The first consumer's settings and assertions are unchanged. |
| `ReaderRightsTest` | One more certificate. | As strict. |
| `SimulatedCluster.startStandby`, `Regions` | Overloads with an initializer. | As strict. Existing callers get the same empty initializer. |
| `RelayTest`, `SinglePrimaryTest`, `RightsLeaseTest`, `GenerationIdTest`, `LostReaderNameTest`, `StandbyHistoryTest`, `StreamComparisonTest`, `UpgradeTest` | New cases. | As strict. Only new cases are marked as expected to fail. |
