# Delete markers ended listings on a versioned bucket of SeaweedFS

A model noted it after [an earlier fix](falsely-complete-listing.md), and another ran it on SeaweedFS 4.18, with 1,100 delete markers before the live keys of each directory. Retention, snapshots
and offload leave such runs. A model tester showed the renewal and the sweeps with 320 real snapshots.

| Caller | Effect before the fix |
|---|---|
| `verify`, `restore` | Exit code 0 with one of two streams, and without its name |
| A reader | Stopped at markers between two objects |
| Renewal | Renewed none of 9 objects, with a healthy status |
| Sweeps | Left a deleted stream's objects |
| Offload, the check of `-generations/`, a snapshot's load | None: they start at a known key |

**Cause.** The server reads `max-keys` + 2 entries of a directory, skips the delete markers among them, and answers `IsTruncated=false`. No field of that response shows the omission. A larger `max-keys` only moves the limit.

**Fix.** A caller that must not miss a key passes `ObjectStore.ALL_KEYS`. If the `Server` header names SeaweedFS, `S3ObjectStore` then takes each nonempty page as truncated, and confirms an empty one with
`ListObjectVersions`, whose flag is right. The proven listings of a renewal, and of the search for the last watermark marker, start again before the key that such a listing finds.

It is not done for every listing. That request scans its whole directory, which took 0.1 s for 5,000 entries, so offload would slow down with the length of a stream.

**Cost.** On SeaweedFS: the right to list versions, and one such request at the end of these listings, plus one for each 500 deleted keys that it passes. So a sweep of a whole prefix slows down with the
stream's past. On all servers: one more listing for a renewal, a deleted directory, a missing object and an assessment of a loss.

**Later fix.** A listing of several directories skipped the rest of one, and continued with the next, so its page was not empty. A model tester showed that `verify` and `restore` then missed a stream without a descriptor.
The copies that `--on-gap truncate` inherits, and their sweep, had the same listing. Each prefix that may have subdirectories now uses `ListObjectVersions` for all its pages.
The tools first list the descriptors, and then list the cluster's prefix only from the ids that have none, which is usually one request.

**What remains**, by reading. A proxy that replaces the `Server` header disables the fix. The sweeps of obsolete generation markers and the listing of `.unreadable/` still end early, which leaves small keys, or delays a report until the scan.

**Tests.** `VersionListingTest`, `DeleteMarkerTest`, `WatermarkMarkersTest`, and `ExpiryRuleTest.renewsRecordsAfterAPageThatIsFalselyComplete`. They use mocks of that behavior.
