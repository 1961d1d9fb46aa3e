# `accept-loss` never ended if a pass over the bundles took 30 s

A model found it on real processes (`bucket/accept-loss-waits-for-bundles`). The controllers replaced the owner every 30 s, and each new one began the pass again. By reading, a promotion waited for the same pass, and one stream's refused upload blocked all streams of its broker.

**Cause.** `LossAssessment` unpacked all parts before it looked at anything else, and its owner could not say that it was progressing.

**Fix.**

- The bundles come last. The owner copies what the targets have, and unpacks only the parts after that which are not yet objects. So uploads survive a change of owner, and `accept-older-metadata` uploads no part that a target has.
- A promotion knows its end, and reads no bundle once it has reached that.
- During a pass whose requests succeed, the owner reports the stream as blocked, as for a target's read errors, and the controllers keep it. One whose requests fail is replaced as before.
- A part's upload has one attempt. After a failure, only that stream joins the next pass.

**Tests.** `BundleFaultTest.acceptedLossKeepsItsOwnerDuringSlowListingOfBundles`, `promotionDoesNotWaitForBundles` and `refusedUploadDoesNotBlockAcceptedLossOfAnotherStream`.

**Not fixed.** An ordinary takeover on slow disks still discards what it has read when its owner is replaced; see [the slow reads](slow-read-exceeds-timeout.md).
