# An empty second server made intact records unreadable

Seeds 8 and 13 of the simulation showed it, once a model had added an alternating endpoint to the random runs. Readers ended with `UNREADABLE`.

**Cause.** `RangeCheck` believed any listing or GET that lacked an object.

**Fix.** A missing object needs a listing that proves the bucket. That is not possible under the prefix of a restored cluster's source, which it never writes to.

**Cost.** One more listing for each finding.

**Test.** The random runs, with `BucketFaults.alternateEndpoint`.
