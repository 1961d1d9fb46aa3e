# An adoption never expired

A model tester moved the bucket and back, and made a new copy at the second location. A broker offloaded to the copy. `adopt-bucket` also printed "adopted" for an expired token.

**Cause.** The marker of a location had no version, and the command never asked a broker.

**Fix.** An adoption names the version of the cluster's last offload. The confirmation of a second endpoint names one run of one broker. The command stores no claim, and waits for a broker's answer.

**Cost.** A broker at an endpoint that no stream records needs about 6 s at each start, and leaves two small keys.

**Test.** `AdoptionTest`, `BucketGateTest.answersNoExpiredAdoption`.
