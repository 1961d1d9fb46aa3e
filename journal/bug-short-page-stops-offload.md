# Short listing pages stopped the watermark

Found by a model tester, on real processes.

**Symptom.** Uploads succeeded and were repeated, and the watermark did not advance.

**Cause.** The confirming listing starts with the object before the range. A page that ended there confirmed nothing, and no next page was
requested.

**Fix.** The confirmation continues after such a page. **Still open** for a server that always returns one key: one response must show both
an object and the bucket's claim, or else two servers behind one endpoint could pass. Merging responses would undo that proof, so the
confirmation fails instead, and the records stay on the targets.

**Cost.** A copy, two listings and a deletion for each short page.

**Tests.** `ShortListingTest.offloadsWithShortPages`. `offloadsWithPagesOfOneKey` is expected to fail.
