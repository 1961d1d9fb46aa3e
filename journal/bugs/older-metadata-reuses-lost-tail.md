# `accept-older-metadata` used the offsets of a lost last object again

A model tester deleted a stream's last object before the runbook's last step. The stream ended before that object, and new records got its offsets. So did a stream that had lost one
of the last 16 objects of a backlog.

**Cause.** Only the lost metadata had the watermark. No other state showed it:

| Source | Why it does not suffice |
|---|---|
| The targets' trim index | It is only in memory. |
| The targets' manifests, and the bucket's `.offloads/` markers | They have metadata versions, and no position in a stream. |
| Later segments on the targets | Their files are reused after the offload. While they exist, they also hold records that were never offloaded, whose loss the operator has accepted. |
| Checkpoints, later objects, descriptors | Each precedes the last object's offload, or is in that object. |
| Snapshots' manifests, `.claim` keys | Most streams have no snapshot. A `.claim` key lasts for one listing, and names the previous watermark. |

**Fix.** New evidence: the [watermark marker](verify-pending-upload.md), which is stored before each watermark. `OffloadedGapSearch` reads it in a proven listing. It passes a gap before the marker.
If no checkpoint follows that gap, the producers are unknown, so the stream waits, and `cluster status` names the offsets. The operator puts the objects back, or deletes the markers to accept the loss.

**Later fix.** If the marker was lost with the object, the stream ended before it. The targets now [store the watermark](../stream-end.md#the-targets-watermark) too.

**Tests.** `OlderMetadataGapTest`: `reusesNoOffsetOfALostLastObject`, `endsBeforeALostLastObjectOnceItsMarkersAreDeleted` and `keepsAShortOffloadedBacklogAfterALostObject`.
