# `verify` reported a pending upload as a gap

A model tester delayed one PUT until its timeout. `verify` exited with 11 beside a healthy cluster. Listing the gap again for 12 s covered one timeout, but no longer failure.

**Cause.** Uploads finish out of order. A bucket with the objects 1 and 3 was the same whether 2 was pending or lost.

**Fix.** The bucket now bounds the watermark. After its adjoining uploads, the owner stores an empty marker whose key is their end (`WatermarkWriter`), concurrently with their confirmation.
It proposes no watermark beyond a stored marker, so the marker cannot lag. `verify` ends a stream at the first missing object after the last marker: the targets still have those entries.
It reports every gap if there is no marker, as in a bucket of a release, or if a checkpoint, the retained start or an origin shows that the last marker is outdated.
Each owner stores a marker at its start, and has one upload at a time until then.

**Cost.** One PUT and one deletion for each advance of the adjoining uploads, and one PUT for each takeover. Refused deletions keep every marker. A stopped cluster's unfinished upload is
no finding of `verify`, while `restore` still asks for `--on-gap`.

**Remains.** If an endpoint alternates between servers, a marker can reach the other one, and the bucket's last marker is then too low until the next offload or takeover.

| Rejected | Why |
|---|---|
| One upload at a time | Tried: `BacklogReadTest`'s backlog did not drain. |
| One marker PUT at a time | Tried: a PUT that hung delayed all later watermarks, and `SlowStoreTest` failed. |
| The checkpoints' `offloadedIndex` alone | After a burst it is older than the last objects, so their loss would go unreported. |
| A marker for a failing upload | It fails with the upload if all PUTs fail, and a stale one hides a loss. |
| One key that is overwritten | A delayed PUT would lower it, and a versioned bucket would get millions of versions of one key. |

**Tests.** `FailingUploadTest.reportsNoGapAboveTheWatermark` fails without the fix. `WatermarkMarkerTest` has the first object, real losses with and without markers, and a refused marker.
`DamagedStreamRestoreTest.verifiesUploadThatEndsAfterTheFirstRecheck` covers the repeated listing.
