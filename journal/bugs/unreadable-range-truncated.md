# `history_unreadable` omitted offsets that were known to be unreadable

`UnreadableHistoryTest.reportsCorruptionInALongHistoryAgainAfterARestart` failed once after an unrelated change of timing: the status named offsets 17 to 19 of a corrupt object with offsets 10 to 19.
With other seeds, it failed in 1 of 9 runs. No record was lost, and readers got the right error.

**Cause.** A check finds a range only from its own start on, and the content scan starts at a random offset. `MarkedRangeScan` treated two ranges with the same end as equal.
If the scan or a reader came to offset 17 first after a restart, the marker for offset 10 was never checked. In the other direction, a range that grew toward its start kept its shorter marker.

**Fix.** A marker is skipped only if a finding starts no later, and a finding gets a marker unless one starts no later. A marker whose start is readable again is replaced, so that it is not checked in every cycle.

**Tests.** Both cases of `reportsTheEarliestKnownOffsetAfterARestart`, and `replacesTheMarkerOfARangeWhoseStartIsRepaired`, fail without the fix.

**Remains.** If no check has ever started earlier in a corrupt object, the status names only the offsets from the first check on, with the object's key. The manual now says so.

## Wrong assumptions in `OlderMetadataGapTest`

Two of its cases failed after the same change. With other seeds, five tests failed, and the product was right in each. No assertion has changed.

| Tests | Seeds | Cause | Change |
|---|---|---|---|
| `reusesNoOffsetOfALostLastObject`, `endsBeforeALostLastObjectOnceItsMarkersAreDeleted` | 2, 3 and 4 of 2 to 9 | They removed the last object 2 s before the servers stopped. If the key scan found that, `CheckpointRefresh` uploaded a new checkpoint. The lost object was then a gap and no lost tail, so the stream continued at offset 30 instead of waiting, and reported offsets 20 to 29 as unreadable. | The objects are removed while the servers are stopped. |
| `waitsWhileAllObjectsAfterAnOriginAreLost`, `addsAGenerationIfAllObjectsAfterAnOriginAreLost` | 8 | The same. | The same. |
| `endsAtAnUploadThatNeverFinished` | 14 | It failed only the PUTs of objects that end at offset 30. A new owner uploaded offsets 20 to 39 in one object, so all 40 records survived. | Every PUT with offset 29 fails. |

The new `reusesNoOffsetOfALostLastObjectThatTheOwnerHasDetected` covers the other order of the first row. Its first version timed out: if the lost object is the cluster's latest,
the brokers refuse the bucket, and the new checkpoint is stored only if its PUT precedes that.
