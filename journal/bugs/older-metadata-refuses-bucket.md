# After `accept-older-metadata`, brokers refused their own bucket

A model tester's script combined a retention, an expiry rule and a stop. After the runbook's last step, the stream waited on `wrong_bucket`, although the bucket had current generation markers.

**Cause.** The check needs the object at the latest watermark, or an offload marker. Retention had deleted the object at the older watermark, and the rule the one at the retained start.
Only an idle cluster stores offload markers. A model then found that a broker which started in this state gave no verdict at all: the adopted watermark precedes the retained start, so it took each
refusal for a race with retention, and repeated the check. The status then had no token for `adopt-bucket`.

**Fix.** While the latest stream has `MetadataLoss`, the generation marker of the metadata, or a descendant, replaces that object. A server with that marker got every object that the metadata counts.
What it has lost since is the subject of the assessment, which [waits for lost last objects](older-metadata-reuses-lost-tail.md). A refusal is repeated only if the retained start has changed during the check.

Later objects are no such proof, because misrouted uploads put them on any server. So a bucket whose [generation markers have all expired](expired-markers-stop-offload.md) still needs `adopt-bucket`.

**Tests.** `OlderMetadataGapTest`: `acceptsTheBucketOfASoleStreamWithoutAnObjectAtEitherWatermark` and `refusesABucketWithoutAGenerationMarkerUntilThatIsPutBack` fail without the fix.
