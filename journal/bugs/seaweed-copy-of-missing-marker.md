# On SeaweedFS, the copy of a missing marker did not fail as missing

**Found by** a tester (a model), on real processes with SeaweedFS 4.18.

**How it showed.** After `accept-older-metadata`, a stream stayed unavailable. With all markers deleted, the status gave
no token for `adopt-bucket`. Offload stopped when versioning was enabled on the bucket of a running cluster.

**Cause.** The fallbacks of `GenerationMarkers` and `BucketCheck` follow only `NoSuchKey`, which `CopyObject` of
SeaweedFS never answers:

| Bucket | Source | `CopyObject` | With a version ID |
|---|---|---|---|
| Unversioned | Absent | 400 | 400 |
| Versioned | Has a delete marker | 200, and the destination gets a delete marker, even over a live key | Copies that version |
| Versioned | Never existed | 400 after 12.7 s; the timeout is 4 s | 400 at once |
| Versioned | Stored before versioning | 200 after 12.7 s | 200 at once |

**Could the false 200 lose records?** Not by a reading of each caller:

| Caller | Effect of the false 200 |
|---|---|
| `ProvenListing`, `ObjectProof`, `HistoryProof` | None. A listing must show the copy, and omits a delete marker. |
| `GenerationChain` | It committed a generation without a marker. No later proof passed, so no watermark advanced. |
| `MarkerRefresh`, `BucketCheck`, a stream's copy of the claim | A marker or its live backup was hidden, or counted as restored. A watermark still needed a proof. |
| `OriginCopyStore.renewObject` | The destination is the source, or a copy that has just failed a read as missing, corrupt or archived. Another source is read first. A renewal counts only once a listing shows it. |

**Fix.** If the latest listing had the `Server` header of SeaweedFS, `S3ObjectStore.copy` reads one byte of the source
(`CopySource`), and copies that version by its ID. `NoSuchKey` from the read is the missing source. The proof is still
the one copy: a server that lacks the version fails it, whichever server answered the read. The 400 stays an ordinary
failure, since it does not name its cause. Other servers get the same requests as before.

**Cost.** One GET for each copy on SeaweedFS. A proxy that removes the `Server` header disables the fix.

**Test.** `CopySourceTest`, on a mock with the responses above: 6 of its 8 cases failed without the fix. The tester's
script passes on SeaweedFS for all three symptoms.
