# Short listing pages stopped the watermark

Found by a model tester, on real processes.

**Symptom.** Uploads succeeded and were repeated, and the watermark did not advance.

**Cause.** The confirming listing starts with the object before the range. A page that ended there confirmed nothing, and no next page was
requested.

**Fix.** The confirmation continues after such a page.

A page of one key cannot show both an object and a marker, and merging responses would let two servers pass. But it also says whether another key follows. `ObjectProof` copies the marker and the
object under a new prefix, so a truncated page with the marker's copy shows both. A second listing, of that copy alone, must not be truncated: some servers may set the flag on each full page.
To prove a gap, the marker's copy goes directly before the next object, and must be the first key.

**Cost.** A copy, two listings and a deletion for each short page. With pages of one key, each object is also copied once within the server.

**Tests.** `ShortListingTest`, whose limit now applies to all listings, `ObjectProofTest`, and `AlternatingEndpointTest.passesNoObjectThatOnlyAnEmptyServerGotWithPagesOfOneKey`.
