# A renewal trusted any server behind the endpoint

A model found it by reading, and the simulation confirmed it: an expiry rule deleted a snapshot while a second server answered some of the requests. On real processes, a proxy sent
seven of eight renewals to a copy of the bucket. The snapshot was lost under a rule of 30 s, and survived with the fix.

**Cause.** `ObjectRenewal` took each response for the bucket's. An empty server answers "no such key", or with a last page. A copy of the bucket acknowledges the renewal, and can omit keys from a full page.

**Fix.** Each page is a [proven listing](alternating-copy.md). After a round of copies, a second one must show another `LastModified` for each key (`RenewalBatch`). The other keys get further rounds, 1 s apart,
which is that field's resolution. After two rounds without progress, the third downloads, verifies and uploads the objects. If that changes nothing either, the keys are reported as `object_store_failing` and deferred.

A proof writes a key, so an earlier cluster's prefix has none. Its copies under `origins/` are proven, and its own listing must be contiguous, in entries or in parts. A gap is listed again, with a backoff.

**Rejected by reasoning.** Copying each object to a new key, proving that key, and copying it back. That doubles the data of every pass, and leaves it behind while deletions are refused.

**Cost.** Two proven listings for up to 256 objects. A renewal needs the generation marker. An object from the current second is copied twice.

**What remains.** A server that lists one key at a time cannot show a time together with the proof, so a copy behind its endpoint can still pass:
`renewsASnapshotThatASecondServerHasTooWithPagesOfOneKey` is expected to fail. The rejected method would cover it, and was not built. And by reading, a second server's answer that an object is
archived skips that object for one pass.

**Tests.** In `ExpiryRuleTest`: `renewsASnapshotThatASecondServerHasToo`, `reportsARenewalThatReachesOnlyASecondServer`, `renewsRecordsThatATruncatedPageOfASecondServerOmits` and
`copiesOriginObjectsThatAListingOfASecondServerOmits`, which all failed before, and `renewsASnapshotThatAnEmptyServerLacks`.
