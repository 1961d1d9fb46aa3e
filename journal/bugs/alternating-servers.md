# Watermarks passed objects in a second server

A model tester put an empty S3 server into the pool of the bucket's load balancer. Objects went only there, the targets trimmed, and streams became unreadable.

**Cause.** The check and the confirming listing were separate requests, so each could reach another server.

**Fix.** The listing must show the objects and a copy of the claim in one response (`ProvenListing`). A claim is now only ever made by `CopyObject`, which fails in a server that
lacks the source. The checkpoint that retention copies, and a snapshot's parts, are confirmed in the same way. Requiring the preceding object was rejected by reasoning: a first
object has none, and a repeated upload is in both servers. `BucketCheck` also reads all pages of its listings now; one page could hide another incarnation's claim.

Until a stream records the bucket, only votes tell two empty servers apart. A broker votes once, and again only after a restart, a failed put, or 15 s in which no check showed its vote.
Descriptors and tombstones are not confirmed, but stored again periodically. A [copy of the bucket](alternating-copy.md) still passed, so a changing marker has replaced the claim in this proof.

**Cost.** The store needs `CopyObject`. SeaweedFS omits the copy from a listing whose prefix names a directory, so the first version failed `RecoveryIT`. There, each confirmation now
takes a copy and a second listing. Each stream costs one copy before its first object. That delayed the first offload beyond the limit of `FullTargetTest`, until the first confirmation lost its second
listing and a new check followed the election.

**Test.** `AlternatingEndpointTest`, `BucketGateTest.findsForeignClaimAfterTheFirstPage`.
