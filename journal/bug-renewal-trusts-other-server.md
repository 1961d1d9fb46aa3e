# A renewal trusted any server behind the endpoint

A model found it by reading, and the simulation confirmed it: an expiry rule deleted a snapshot while an empty second server answered half of the requests.

**Cause.** `ObjectRenewal` skipped a key after one "no such key", and ended a pass after any last page.

**Fix.** A missing key is retried, and then left to another pass, which lists it again. The last page of the cluster's own prefixes needs a proven listing.

**Cost.** A copy, a listing and a deletion for each prefix and pass.

**Still open.** If the second server has the object too, it can take the copy, and the bucket's object keeps its age. It can also give a full page that omits keys, and any page under
an earlier cluster's prefix. No fix was built, for lack of time. There are two candidates:

- Copy each object to a new key, prove that key, and copy it back. That doubles the data that a pass copies and triples its round trips, so long histories can miss their deadline.
- Compare modification times in proven listings before and after the copies.

**Test.** `ExpiryRuleTest.renewsASnapshotThatAnEmptyServerLacks`. `renewsASnapshotThatASecondServerHasToo` is expected to fail.
