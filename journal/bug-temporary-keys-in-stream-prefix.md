# Temporary keys broke readers of the documented layout

A model tester's script, which parses each key under `CLUSTER/STREAM/` as 68925da documents it, failed now and then. With `DeleteObject` denied, another saw the rate of
deletions grow without a bound.

**Cause.** Each proven listing put a copy of the marker at the start of its page. And each check listed every backup of a generation, and tried to delete it.

**Fix.** The copy is now `CLUSTER/STREAM_.ID.claim`, directly after the prefix, and the listing runs up to it. Newer generations sort first, so leftovers fill no page. Its prefix omits the
stream id's last digit, because SeaweedFS otherwise lists only the directory. Small objects use an [object proof](bug-unconfirmed-descriptors.md). Backups have a prefix that no check lists,
and their sweep ends at the first refusal. The sweep of old markers also deleted from a refused bucket, and now needs a check.

**What remains.** One response must show the range and a marker. So a key still goes inside the prefix if a page cannot reach the stream's end: for a missing object with 1,000 later ones,
1,000 unconfirmed objects, or a server with short pages. While deletions are denied, about two keys of under 100 bytes remain for each confirmation. A proof needs a new key, since any
older one can be in a copy of the bucket.

**Cost.** A listing can return up to 32 keys of the next streams. A server that reads all keys of a prefix, as the local one does, reads those of up to ten streams.

**Test.** `BlockedDeletionTest.storesNoTemporaryKeyUnderAPrefixThatReadersOrChecksList`.
