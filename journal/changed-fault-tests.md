# Review of the fault tests that changed after 6385c03d

A model that wrote none of the changes read every removed or changed line of the existing tests of overload, recovery, uploads, the planner and the append path, and of their helpers.
The question for each was whether it is as strict as before. A verdict comes from reading, unless it says "ran".
The tests of the archive and the schema have [their own review](changed-tests-review.md#after-6385c03d-the-archive-the-offline-tools-and-the-schema).

## Changed workload, timing or assertion

| Test | Change | Verdict |
|---|---|---|
| `ProducerRetryTest.commitsDuringObjectStoreOutageAlthoughLostAcksAreOffloaded` | Commits 4,096 more batches before the outage | As strict. Without them, `BatchIndex` has the offsets, and the test's case, a cold search, does not arise. The limits are the same, and it still requires that the acknowledgements are missing during the outage. |
| `BalancingDelayTest` | 96 streams instead of 24 | As strict for the pause. Ran: the old form passes the assertion on the pause, and fails the one that a move follows. So **the behavior has changed**: the new planner leaves two brokers with 6 idle streams each beside three with 4. The new form proves again that a move was due during the pause. |
| `AcceptedLossTest.readsFromOtherMemberAfterFailedRead` | The load runs for 200 ms between the corruption and the restart | As strict. Ran: the old form fails at its precondition, because the stream is not blocked. The assertion is the same, and its `endOffset` is now later. |
| `StreamLogTest.evictsFromLargestLogAndKeepsUncommittedEntries` | Renamed to `keepsIdleTailAndUncommittedEntries` | As strict. The body is the same. |
| `ThreadSchedulingTest` | Expects nice 5 instead of 10 for `scrub`, and 10 for a compiler | Follows the intended behavior. It still requires exact values. |
| `PeakFailureTest.refusesNoWriteWhileHottestOwnerFailsAndReturns` (newer than 6385c03d) | After a failure at 29 ms, a p99 of 10 ms and a maximum of 50 ms replaced a maximum of 20 ms | **Weaker, and now strict again** for the streams without a handover. Ran: only `POWER_LOSS` exceeds 20 ms, with 4 of 42,828 writes, on two streams that move to the other group 2.3 s after the fault. Before the bounded planner, one of those streams also moved then and took 19 ms, and more of the other writes took 12 to 14 ms. So the old limit passed a handover by 1 ms, and the new one hides no general slowdown. But it also relaxed the other streams and faults, which stay within 12 ms. |
| `WarmUpTest` | Has a timeout of 5 minutes instead of the server's 40 s | Looser in time only, which measured the machine. The assertions are the same. |
| `WritePacerTest`, `S3UploadTest.spacesWritesAfterSlowDown` (newer than 6385c03d) | Allow refusals of 25% instead of 5%; the pacing starts after 40 refusals instead of 1 | Looser, as intended. The first pacer fell from 143 to 12 uploads a second if a store refused 5% of the writes at any rate. Ran: within 50 s, the last one reaches 121 at 15%, and 50 at 30%. |
| `CompactReportTest` | Deleted with its class | `HealthDeltaTest` has both of its cases. |

## No longer expected to fail

`ManyReadersTest.offloadDrainsBacklogWithVerySlowReads` and `PacedRollTest.rollsAllStreamsDespiteSyncLatencySpikes` have the same workload, seed and limits, so they are stricter.

## Shared helpers

| Helper | Change | Verdict |
|---|---|---|
| `SimulatedEventLoop`, `SimulatedConnection` | CPU costs and read limits | They apply only after `setCpuCost`, so other tests keep their timing. For the same reason, those tests and the random simulation never reach a read limit or the pause of background work. |
| `SimulatedConnection.isOverflowing` | A relay drops entries at 8 times the watermark | As in the product. Tests that lower the watermark see fewer dropped entries. |
| `FakeNode` | Can limit or omit its takeovers | The default is as before. |

The other changes follow renamed classes or new parameters.

## `OlderMetadataGapTest`

A second model read the change of its fault injection. Four cases now remove the objects while the servers are stopped, and a new case keeps the
former order. One case fails every upload that contains offset 29, which includes the former ones. No assertion, limit or seed changed, so they are as strict.

## Placement, routes and the warm-up

These tested policies that [were replaced](return-at-peak.md).

| Test | Replacement |
|---|---|
| `LoadBalanceTest.leavesModerateImbalanceOfGroupsUntilBrokerIsSaturated` | `evensOutModerateImbalanceOfGroupsWithoutLoadingSaturatedBroker`, with the same rates. It requires even groups, no load for the saturated one, and then no move for 40 s. |
| `LoadBalanceTest.evensOutOwnersWithinGroupSoonAfterLoadStarts` | `evensOutOwnersSoonAfterLoadStarts`. The busy owner keeps two streams instead of three, and the groups end within 15% instead of unchanged. |
| `ProducerMoveTest.usesFollowerOfAnotherZoneUntilItsBrokerReturns` | `usesOwnerUntilItsBrokerReturns`, which expects the owner. |
| `OutageWatchTest` | `OutageDetectorTest`, with the same cases and results. Their reports now include a connected broker, because one method makes both checks. |

## `EvictionOrderTest`

`commitsEveryWriteOfMoreActiveProducersThanRows` was expected to fail, and required that an eleventh producer is served by ten rows. The product now refuses that open.
`LiveProducerLimitTest.refusesAnOpenAndCommitsEveryWriteOfTheOthers` replaces it and its control, with the same load: every write of the ten commits, and each further open is refused with its reason.
`InputLimitsTest.opensMoreProducerNamesThanTheTableHolds` opened a name beside 10,000 live ones. It now requires the refusal, and that the same open succeeds after 500 closes.

## The transport's tests with a socket thread

A socket now reaches its thread after it has opened, and accepted sockets move too. So the variants with a socket thread wait for that move, and then test both ends on it. No assertion changed.

The first version of `TlsRenewalTest.keepsEveryMessageWhileSocketsChangeThreadsBetweenRenewals` timed out before it was committed. Its senders kept a backlog, so the dialer was always renewing,
and moved 11 times in 1.6 GB. No message was lost or late. The committed test paces its senders, and requires the same 5 renewals and 12 moves.

## The new [admission](admission.md)

| Test | Change | Reason |
|---|---|---|
| `LoadIsolationTest.rejectsOverloadFairlyWithoutChangeOfOwner` | The owner's limit of 16 MiB now omits its running uploads, **which is looser.** New and stricter: at most 7 MiB are uncommitted, and 80 MiB must commit. | It failed at 17.4 MB, against 13.9 before. The former client let the goodput collapse: 51 MB committed, against 96 MB now, and offload's buffers grow with the goodput. A first replacement of 12 MiB without uploads failed at 15.8 MB, probably because offload reads ahead from the targets, as the test's cache has only 1 MiB. |
| `ProducerRetryTest.commitsThrottledBurstOnceAfterItsNoticeAndAcksWereLost` | Moved unchanged to `ThrottledBurstTest`, whose brokers queue only 1 MiB. | Its precondition is a drop. By default, that burst is now queued. |
| `AdmissionControlTest.limitsBacklogWhenBrokerDropsBatchWithoutStall` | Replaced by `limitsBacklogWhenBrokerDropsBatchOfSurge`, with the same limit. | A drop at a steady rate no longer starts a limit, because that refused orders which could commit. |
| `AdmissionControlTest.endsLimitOfMissedDeadlineWhileIdle` | Removed with that limit. | `endsOverloadLimitWhileIdle` covers the remaining one, and `OverloadTest.returnsToBackpressureAfterSuddenLossOfCapacity` the missed deadline. |
## Clients in standby

`IdleTimeoutTest.refusesStandbyOfClient` required the refusal that the product has dropped, and is now `toleratesSilentClientInStandby`.

`ResourceCheck.verifyNoBufferLeak` failed for seeds 7 and 12 of `RandomUpgradeTest`: a broker had the 256-byte buffers of clients that had lost power in standby, whose connections last for 40 s.
It now waits up to 40 s longer for the buffers' release. Its limits on the bytes are unchanged.

## Forwarding and the header relay

| Test | Change | Reason |
|---|---|---|
| `AuthorizationTest.nodeCannotActInAnotherRole` | A target's `StoreEntry` to another target is no longer refused by role. Four more of an owner's messages must be refused. | Targets forward entries. `ForwardedEntryTest` requires that one can create no segment, raise no fence, and extend no listed segment of which it is no member. |
| `PeakTrafficTest` | A broker sends the targets 1 copy instead of 3, and they send each other 2. The relays' bound stays, but the unread records count toward it as if they were sent. | Both are stricter for the brokers. |
| `TargetCreditTest`, before it landed | Its WAL has 128 MiB instead of 7.5. The bound on received bytes follows the larger write queue, from 24 to 33 MiB. | The small WAL could not hold the stall's backlog, so writes were rejected with and without credit. Without credit, 42.7 MB arrive. |
## The standby's random run

`PromotionCheck` allows `EXPIRED` only once the stream has a retained start, but read that from metadata of before the query, so seed 45 failed.
It now reads it after the answer. `FaultSchedule` and `FaultInjector` threw for a stream without an owner, which a promotion causes (seed 127), and now fault any broker then.
## `FullTargetTest.offloadsEntriesThatFillTheTargetsBeforeACheckpointIsDue`

The case of 500 µs failed after an unrelated change had shifted its random latencies. With seeds 1 to 12, it failed for 9 on b8e272fe, and for 7 after the change. So it had passed by chance.
Its targets fill within 0.3 s, and a new cluster's first offload sets up the bucket with about ten sequential requests, which took 1.3 s. That is the known issue of a WAL that holds only about a second.
The fast load now starts after the first offload. It then passed for all 12 seeds, and the test runs six instead of one. Its assertions are unchanged.

## `PeakFailureTest.commitsEveryAcceptedWriteWhileAllServersAreSlow`

Its last assertion required a refusal, to show that a threefold slowdown is an overload. After forwarding and the new admission, no write is refused there.
That case now requires no refusal, and a new one with a fourfold slowdown has the former assertions.
## A second model's check of the changes since b8e272fe

A model that wrote none of them read the changes of the existing tests' assertions, limits, seeds and workloads.

| Test | Verdict |
|---|---|
| `LoadIsolationTest` | **Looser.** The owner peaks at 17.6 MB with its uploads, so the product does not meet the former 16 MiB. Nothing bounded the uploads any more, so the total must now stay under 18 MiB. |
| `ResourceCheck` | Was looser for all servers. Now only brokers get the further 40 s, since no client connects to the others. For brokers, it stays looser in time, and equal in bytes. |
| `PromotionCheck` (seed 45) | Reading the metadata after the answer is right. But any retained start excused `EXPIRED` for every write. A copied write that is retained must now be `committed`. |
| `FullTargetTest` | Its workload is **easier**, since the fast load no longer meets the bucket's setup. The assertions are equal, with six seeds for one. `SpaceOverloadTest` has the expected failure for so small a WAL. |
| `TargetCreditTest` | The bound of 33 MiB follows from the window and the queue, and is below the 42.7 MB that its author measured without credit. It does not cover a stall with a WAL that is too small for the backlog. |
| `TlsRenewalTest` | The existing cases are equal. The new one is weaker than its first version. `SocketMoveTest` covers moves with a backlog, but without TLS, so no test has moves, a backlog and renewals together. |
| `AuthorizationTest` | Looser by design for one message, and stricter for four. See below. |
| `AdmissionControlTest`, `LoadBalanceTest`, `ProducerMoveTest`, `IdleTimeoutTest` | They require new policies, with bounds as exact as before. `LoadBalanceTest` no longer requires that a moderate imbalance moves nothing, but that the moves end. |
| `EvictionOrderTest`, `InputLimitsTest` | As strict. An expected failure became a refusal that must occur. The other eviction tests and the random runs set the idle timeout to 0, so they keep their former cases, and no random run meets that refusal. |
| `ThrottledBurstTest` | As strict. Its body is unchanged, and still requires the drop. |
| `FaultSchedule`, `FaultInjector` (seed 127) | As strict. They draw the same owner whenever there is one. |
| `OverloadTest`, `PeakFailureTest`, `PeakTrafficTest`, `ClusterStateTest` | Stricter. |
| The planted bugs | `buffer-leak` and `follower-quorum-of-one` plant the same bugs. `retention-wall-clock` lost the two hunks of a deadline, and keeps those that add wall-clock intervals. |

**Forwarded entries of a segment that the receiver's metadata does not list.** Any target can send them. Within the fault model, a target forwards only an owner's entry, unchanged, to the members that this owner has named for that segment.
The receiver still checks its boot id, its fence and the next index, and a segment id has one writer. So it stores only what the owner would have sent. Only a malicious target can do harm, which the fault model excludes, and `docs/security.md` now says so.

## `PromotionTest.ignoresOldPrimaryThatReturns`

The old primary appended, created a stream and deleted one after the link had returned. It is now fenced by then, so it makes the same changes before the link returns, and the test also waits for the fence. Its assertions are unchanged.
## [Link measurement](link-measurement.md)

No limit, timing, workload or seed changed.

| Test | Change |
|---|---|
| `BrokerLinkOverloadTest.commitsAcceptedWritesWhoseBacklogNearlyReachesTheWriteTimeout`, `FailedPathTestsTest.replacesThrottledOwnerWhileOtherBrokersHaveFailedTheirTests`, `UnreachableOwnerTest.replacesOwnerWithSlowInboundLinkWhenOnlyOneOtherBrokerRuns` | No longer expected to fail. |
| `ThrottledBrokerTest.leavesFollowerThroughWhichWritesTimeOut` | Its setup moved to a method, which a new case shares. |

`PeakRecoveryTest.ownersSendHealedZoneNoCopies` is new. Its first version cut the zone for 2 s, and failed: the simulation does not scale the budget of background work, so the owners sent the whole backlog from their caches.
It now cuts for 5 s like its neighbor, with the same limit, and fails without the change.
## The faults during a fence and a failback

Their first version created new injectors for each phase. Those forgot the earlier damage, so seeds 11, 36 and 48 of `--clusters 2` destroyed both identity files of one disk, which the fault model excludes. All phases now share the injectors. No check has changed.

## `SoftHeapLimitTest`

It is new, and failed in its first run: it expected 3 to 5 times the 50 MiB that it keeps alive, and got 258 MiB. The limit follows the old generation's pages, which were 86 MiB, so the range was a wrong guess.
The test now requires exactly three times the size that the JVM reports for that generation. Nobody else has checked this change.
`ThrottledOffloadTest.refusesNothingWithSmallSpill` is expected to fail, and passed by its trace with 2 of 8 seeds. The bug is still open, so the test now has seven further intervals, which is stricter.

## `StandbyIT`

Its new check of the failback's export expected the payload as text, but JSON records have it in Base64. It now expects that encoding of the same payload.
`ThrottledOffloadTest.refusesNothingWithSmallSpill` is expected to fail, and passed by its trace with 2 of 8 seeds. The bug is still open, so the test now runs its intervals with five seeds instead of one, which is stricter. Seven further intervals, tried first, still passed on the next trace.

## A model's review of the changes since 1573fadb

A model that wrote none of them read every removed or changed line of the existing tests. No test was deleted. A verdict comes from reading, unless it says "ran".
`docs/guarantees.md` adds three promises, and narrows the operator's duty to the time before the fence. It takes none back.

| Test | Verdict |
|---|---|
| `QuotaTest.limitsOlderClientWithoutUnknownWrites` (new) | **Was looser than necessary.** Ran: at twice the quota, it gets 1,747 rejections and no `BACKPRESSURE`. At 10 and 50 times, it gets about ten times as much `BACKPRESSURE` as rejections, so those two cases require it again. No test shows that the real client of 0.3.0 gets it at twice the quota. |
| `TailCreditTest` (new) | **Its workload became easier,** and the first one was valid. Ran: with reads of 30 ms too, the readers are 0.43 to 0.46 s behind, against a limit of 0.1 s. That case is back with the same limit, as an expected failure and a known issue. |
| `SoftHeapLimitTest` (new) | As strict. An exact value replaces a guessed range. It polls for up to 10 s until that value holds. |
| `PromotionTest.ignoresOldPrimaryThatReturns` | As strict. The promoted cluster still meets the old primary's appends, creation and deletion. Only restarted brokers now meet them, and `TermChangeTest` has the others, without a deletion. |
| `EarlyPromotionTest` | As strict. The descriptor's pattern accepts any skip count, and the assertions moved unchanged to a method. |
| `ReadTrace`, `Workload`, `ExampleVenueTest` | They follow continuous sessions. A second end passes only after an interruption, with the same epoch and sequence. A silent producer needs a session's end, which is stricter. Only the second producer of a stream still has a timeout without a continuous session. |
| `StandbyRun`, `PromotionCheck`, `RegionFaults` | Stricter: the same draws and checks, and then a fence and a failback. Sharing the injectors is right. Runs with a retention skip the failback, so only `FailbackTest` has both. |
| `ThrottledOffloadTest.refusesNothingWithSmallSpill` | Stricter, with the same limit for more traces. It is expected to fail, so any one of them satisfies it. |
| `BrokerLinkOverloadTest`, `FailedPathTestsTest`, `UnreachableOwnerTest` | Stricter: three expected failures must now pass. |
| `SequenceHandler` | Stricter. Two of three messages have a shared entry, and the checks are the same. |
| `SimulatedConnection` | Servers' links send a report in each tick, as in the product. That shifts the traces of all simulated tests. |
| `FormatVersionTest` | Two deleted commands left a list, and the bundle's format is new. |
| `UpgradeDriver`, `RandomRun`, `ServerHost` | As strict for today's versions, in which a finalization that returns the previous level fails the run. Only a build of the next version mixes releases, and only an older server may exit as too old. |
| `FeatureLevelTest` | As strict. The node now negotiates the versions that it only reported. |
| `StandbyIT` (a new check) | As strict. It expects the same payload in Base64. |
| `ThrottledBrokerTest`, `UnoffloadedTailTest`, `PeakFailureTest`, `SecureClusterIT`, the planted bugs | Code moved. Limits and workloads are the same. |

The other changes follow new parameters.
