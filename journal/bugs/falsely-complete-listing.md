# `verify` and `restore` stopped at a listing that was falsely complete

A model tester ran 100 streams on a versioned bucket of SeaweedFS 4.18. `verify` called 56 streams intact, and `restore` restored 53, without their names. 68925da showed all.

**Cause.** That server counts delete markers toward a page, and then answers `IsTruncated=false` although keys follow. Each confirmation of an upload leaves one delete marker, that of its
[temporary key](temporary-keys-in-stream-prefix.md). At that commit they lay directly under `CLUSTER/`.

**Fix.** The temporary keys are back among their stream's objects, so that no page has only markers. And the listings that find the end of a cluster's streams or of a stream's objects end only at an
empty page: those of `verify`, `restore` and an accepted loss.

That alone made them endless on the same server, which also returns the key of `start-after`. `S3ObjectStore` now drops that key.

A page of nothing but delete markers needed [another fix](delete-markers-end-listing.md).

**Cost.** One more request for each such listing.

**Tests.** `OlderMetadataGapTest.verifiesRecordsAfterAPageThatIsFalselyComplete` and `keepsRecordsAfterAPageThatIsFalselyComplete`, and `InclusiveListingTest`.
