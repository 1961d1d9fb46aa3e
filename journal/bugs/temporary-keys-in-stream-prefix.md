# Temporary keys break readers of the documented layout

Partly open. A model tester's script, which parses each key under `CLUSTER/STREAM/` as 68925da documents it, failed now and then. With `DeleteObject` denied, another saw the rate of
deletions grow without a bound.

**Cause.** Each proven listing puts a copy of the marker at the start of its page. And each check listed every backup of a generation, and tried to delete it.

**Fix, of the second.** Backups have a prefix that no check lists, and their sweep ends at the first refusal. The sweep of old markers also deleted from a refused bucket, and now needs a check.
Small objects use an [object proof](unconfirmed-descriptors.md), which needs no key beside them. While deletions are denied, about two keys of under 100 bytes still remain for each
confirmation: a proof needs a new key, since any older one can be in a copy of the bucket.

**What failed.** 36fd466a put the copy directly after the prefix, as `CLUSTER/STREAM_.ID.claim`, and listed up to it. That worked on S3Proxy and SeaweedFS. But a model tester pointed out that in a
versioned bucket each such listing passes the delete markers of all earlier copies, 17,280 a day for each stream. They lie before or after the new key, and a listing cannot end at a given key.
That is worse than the bug, so it was undone. An object proof for every upload would write all records twice.

**Test.** `BlockedDeletionTest.leavesNoKeyAmongTheClaimsOrDescriptorsWhileDeletionsAreRefused`. `storesNoTemporaryKeyAmongAStreamsObjects` is expected to fail.

**The readers of 68925da.** A model added such keys before and after each object of a bucket of that release. Its `verify`, its `restore`, and reads from an offset and from a time gave complete results.
Its `verify` reports a copy among a stream's snapshot manifests as `corrupt`. But that release cannot read this one's checkpoints either. Its documented procedure does not say to ignore other keys, so a strict parser still fails.

The script with denied deletions was run again on real processes. It counted 3, 7, 9, 8, 10, 9 and 9 refused deletions in successive intervals of 18 s, against 1 to 74 before the fix. The status stays healthy,
since the deletions of markers are not monitored.
