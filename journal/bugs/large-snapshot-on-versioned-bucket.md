# A snapshot of over 999 parts could not commit on a versioned bucket of SeaweedFS

A model tester stored 1,100 MiB on real processes, and got `the bucket lacks partIndex=999`. 68925da fails at part 512.

**Cause.** That server sorts `KEY` as `KEY.versions`, so the proven listing of the second page, which starts at `KEY.ID`, repeats `KEY`. The count of the parts also trusted a page
that [delete markers had ended](delete-markers-end-listing.md).

**Fix.** `ProvenListing` drops that key, and the count continues until all parts are found or a page adds none.

**Test.** `DeleteMarkerTest.commitsASnapshotWhosePartsExceedOnePage`. The tester's script passes.
