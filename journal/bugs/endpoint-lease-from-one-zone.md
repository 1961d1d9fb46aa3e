# Brokers that were cut off renewed an endpoint's lease

Found by a model tester. Two of three brokers were in a zone that was cut off. They renewed a Kafka endpoint's lease with their old rights, and a revoked client appended through the third.

**Cause.** Most brokers could stand in for a controller quorum, but no change waits for most brokers.

**Fix.** The endpoint's lease follows a renewal of [the broker's own](stale-broker-forwards-revoked-client.md), whose quorum every confirmed change has reached. The majority of brokers is deleted.
Counting brokers by zone was rejected: the command would then fail while brokers of two zones are down.

**Test.** `RightsLeaseTest.majorityOfBrokersRenewsNoLeaseOfAnEndpoint`.
