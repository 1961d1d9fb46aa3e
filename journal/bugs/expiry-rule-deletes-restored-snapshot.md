# An expiry rule deleted a restored snapshot and the records that it held

A model tester found it on a real cluster, in 2 of 2 runs. A restored stream had a retention of 10 s, and a rule deleted objects older than 30 s under both
clusters' prefixes. The restored snapshot was not replaced in that time. Its load, and the read of the records that it held, failed with `UNREADABLE` for good.

**Cause.** `Archive` [renewed objects](snapshot-expires.md) only under the cluster's own prefix. The restored parts and records are under the origin's, where a
restored cluster must not write.

**Fix.** The renewal of such an object is a server-side copy to `CLUSTER/origins/STREAM/KEY`. `OriginCopyStore` and `OriginCopyBucket` show the copies under their original keys,
so reads, scans, `verify` and a second `restore` need no other change, and no metadata says how far the copying is. The age of the originals is unknown, so it starts as soon as the
stream has a retention. A restore that is truncated before an origin cannot reach that origin's copies, so it stores them again under the new prefix.

**Rejected.** Copying in `restore` delays the recovery by the size of the history. Switching an origin's prefix after a complete copy protects nothing until the copy is complete.

**Two bugs of the first version.** A model tester found both on a real cluster. A truncated restore planned without the unreachable copies, and so ended at offset 0 with intact records in the bucket.
And a renewal always copied the newest copy, unverified: after an operator had put a corrupt original back, the rule deleted the only intact object. The source is now the newest that passes its checksums.

**Cost.** Each renewal downloads the origin's objects. A broker renews up to four prefixes at once, to make up for that. While a snapshot holds records of an origin, the bucket has that origin's retained history twice. A listing there takes one more request for each later cluster.

**Test.** The cases of `ExpiryRuleTest` with a restore.
