# A broker of 0.4.0 renewed an endpoint's lease

Found by a model tester. A removed broker returned with 0.4.0, and a Kafka endpoint that listed it first never learned of a revocation. An endpoint that started in that state enforced only its file.

**Cause.** The poll took "this broker lacks the command" as proof that the cluster stores no rights.

**Fix.** That failure renews nothing, and `DefaultRightsAdmin` skips such brokers in all its requests. Accepting it from all brokers was rejected, since the others may only be unreachable.

**Cost.** An endpoint needs brokers of 0.5.0 or later.

**Tests.** `RightsLeaseTest.brokerOfAnEarlierReleaseRenewsNoLeaseOfAnEndpoint`. `StoredRightsTest.storesNothingUntilTheUpgradeIsFinalized` had required the wrong answer, and now requires a failure.
