# `restore --on-gap keep` omitted a stream because a bundle followed its corrupt object

A model found it on real processes (`bucket/keep-omits-stream-after-bundle`). With the bundles deleted, the same restore kept 61 records.

**Cause.** The stream ended with the bundled entries, which have no checkpoint. `StreamEndSearch` read backwards for one, met the gap, and gave up.

**Fix.** At such a gap, the search ends the stream before the gap and starts again. That covers a lost object or bundle too. The records after the gap have no known producers, so they count as `OMITTED_RECORDS`, and the gap is still a finding.

**Test.** `BundleFaultTest.keepEndsAtLastCheckpointIfBundleFollowsCorruptObject`.
