# Leftover marker copies made an intact object unreadable

A model tester found this on real processes, with `DeleteObject` denied. An object was missing for a while and then put back. With 1,100 `.claim` keys before it, a restored
cluster reported `history_unreadable`. With 17,000, readers got no records. The tester copied one real key to reach these counts.

**Cause.** Each [proven listing](alternating-copy.md) leaves a copy of a marker if its deletion fails. `RangeCheck` and `ArchiveRead` counted those keys against their limits.

The model that fixed it found four other instances:

- `BucketCheck` took a copy for the latest object, or for the marker that covers it.
- `verify` read a copy as a snapshot's deletion marker, and reported it as corrupt. `restore` shares that code.
- The search by time, and the search for an earlier cluster's snapshot part, list one key, which could be a copy.
- Copies at a later position filled a proven listing, so the check of a missing object never had a result.

**Fix.** `FilteredListing` removes the copies from a page. If nothing else is in it, the next request starts after all copies at that position. A proven listing continues in the same way,
with a new proof. The offline tools ignore copies among a snapshot's markers.

**What remains.** The copies still accumulate while deletions are refused. Each position with copies can cost a search two more requests.

**Test.** `LeftoverCopyTest`, and `BlockedDeletionTest.verifiesABucketWithALeftoverCopyAmongTheSnapshotMarkers`. The search for a snapshot part has none. The tester's script was not run again.
