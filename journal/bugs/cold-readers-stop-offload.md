# Cold readers stopped their broker's offload

A model tester found it on real processes of 68925da. Six readers on a slow download link stopped the watermark for a minute,
until writes got `NO_SPACE`.

**Cause.** Every upload needs a listing, and listings shared the queue of downloads, whose timeouts shrank the pool to one thread.

**Fix.** Listings have a pool of their own. It costs up to 288 more connections.

**Test.** `SlowTransferTest.endsAListingWhileDownloadsOccupyAllTheirThreads`. It fails without the fix.
