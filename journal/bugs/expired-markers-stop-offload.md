# A bucket without any marker needs `adopt-bucket`

A model listed it from the journal. A cluster that is stopped for longer than an expiry rule's age finds no marker and no latest object, and waits for the operator.

**No safe fix exists.** Such a bucket gives the same responses as an empty second server. A broker that accepted one would accept the other, and [lose records](alternating-servers.md).
The status names the cause and the command, and the targets keep the records. A rule that deletes only the markers at the root, or only the cluster's prefix, needs no operator.

**Votes that are deleted before a stream records the bucket** are [cast again](deleted-votes-delay-offload.md).

**An idle broker whose PUTs are denied** can still get a stream. By reading, that breaks no promise: appends continue, and the stream [moves](../upload-handover.md) after its uploads fail.

**Test.** `BucketGateTest.acceptsAReplacementOnceItIsAdopted`. `ExpiryRuleTest.resumesOffloadAfterAStopThatOutlastsTheRule` is expected to fail.
