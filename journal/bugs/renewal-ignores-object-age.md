# Renewal ignored the age of objects

A model tester lost a snapshot's records on real processes, in 5 of 5 runs: the retention was 100 s, the rule 110 s, and the cluster was stopped for 70 s. By reading, it also found that
each new owner started again at the first key, and that a versioned bucket got a version of every object in each pass.

**Cause.** `SnapshotRenewal` estimated one age for the whole stream, from the retention's clock, which omits stops. Once that was old, it copied every object at each interval.
The three [earlier](first-limit-delays-renewal.md) [fixes](renewal-blocked-by-one-object.md) had each added a case to that estimate.

**Fix.** The estimate is gone. The owner lists the objects from the position at which the snapshots stop the expiry, and copies each whose `LastModified` is half the retention before the
response's `Date`. Both are the server's clock, which the rule uses too. The bucket is the only state, so a new owner skips what its predecessor renewed.

| Option for "now" | Why not |
|---|---|
| The broker's wall clock | A clock that is behind renews late. It is only the fallback for a response without `Date`. |
| `LastModified` of the listing's marker copy | On a server whose copies keep the source's time, every object would seem young. |

**Versions.** After a confirmed renewal, the broker deletes the key's noncurrent versions that are as old as the due age, except the oldest.

| Option | Why not |
|---|---|
| Renew only if a response has `x-amz-expiration` | A server or an operator's job can expire objects without that header, and the result is a loss. |
| Delete the copy's source version at once | If the copy reached another server and the deletion the cluster's, that is the only version. The age limit and the proof exclude this. |
| Delete all noncurrent versions | Operators enable versioning to undo an overwrite. The oldest version is the original upload. |

Object Lock, or an identity without the two rights, refuses the deletion. The versions then remain until a later renewal may delete them, and no client can do better.

**One key for each page.** Such a page cannot show a time together with the [proof](renewal-trusts-other-server.md), so `ProvenListing` now omits the time. The object is downloaded, verified,
and stored under a new key. That key is proven, and then copied onto the object, which succeeds only in the proven server. Copying the object to the new key would save the download,
but an endpoint that sends all copies of one key to the other server would block it.

**Cost.** While a stream has a snapshot and a retention: two proven listings, and one more for each 1,000 held objects, eight times in each retention period or once an hour.
In a versioned bucket: one listing of versions and one deletion for each renewed object.

**Tests.** `RenewalAgeTest`, `VersionCleanupTest`, and `ExpiryRuleTest.renewsASnapshotThatASecondServerHasTooWithPagesOfOneKey`, which was expected to fail.
