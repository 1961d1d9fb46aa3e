# Deleted votes delayed a new cluster's offload by 15 s

The random simulation found it, in seeds 601011 and 601256 of a2367480: the markers were deleted during the election, and a small spill filled before the first offload.

**Cause.** A broker must not vote in an empty second server, and a bucket that has lost its votes answers in the same way. `BrokerVote` told them apart by waiting 15 s for a check that showed its vote.
A broker that had accepted the bucket also noticed the deletion only at its next full check, up to 5 s later.

**Fix.** The broker looks for the other server. It sends 32 concurrent listings, and votes again only if all succeed and none shows its vote or the claim. A failed listing is repeated; before, an outage of
15 s counted as a deletion. While streams exist and none records the bucket, each broker checks every second.

**Cost.** 32 listings for each check that reaches a server without the vote. If the endpoint leads only to an empty server before the first stream records the bucket, that server is now elected after about
3 s instead of 10 to 15 s. No fix can avoid that, since both cases give the same responses. It [loses no record](second-election-splits-objects.md): the generation marker, and not the election, keeps the
counted objects in one server.

**Tests.** `BucketGateTest.resumesWithinFiveSecondsOfTheDeletionOfItsVotes` and `FirstOffloadTest.recordsTheBucketWithinFiveSecondsOfADeletionDuringTheElection`.
`AlternatingEndpointTest.storesNoVoteInAnEmptyServerThatJoinsTheEndpointAfterTheElection` guards the purpose of the rule.
