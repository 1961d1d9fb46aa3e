# A sole broker claimed a wrong bucket

A model tester started one broker with a wrong endpoint before the others. It offloaded there, and the cluster then refused the right bucket.

**Cause.** One registered broker was a majority.

**Fix.** An election needs two votes, or `adopt-bucket`. The random runs may again remove any broker before the first offload.

**Cost.** A new cluster with one broker offloads nothing until a second one starts, or an operator adopts the bucket.

**Test.** `BucketGateTest.letsSoleBrokerUseOnlyAnAdoptedBucket`.
