# On a slow store with timeouts, watermarks advanced less often than in 68925da

A model tester delayed each request by 1.5 to 3 s, and let a tenth of them time out. In 90 s, the watermarks of 24 streams advanced 66 times, against 265 in 68925da.
Nothing was lost, and no permanent stop was seen.

**Cause.** Since the [generation markers](alternating-copy.md), a confirmation needs a check, a generation, a copy and a listing, and any failure discarded all of them. `RequestPool` also took
slow responses for a full link, so after a few timeouts one or two copies and listings ran at once.

**Fix.** The check, the generation and the listing of `OffloadConfirmation` each keep their own progress. They overlap, and only the one that failed is repeated. The pools of copies, listings and
deletions grow with each success again.

**Cost.** A busy stream can cause ten checks and generations a second, which its broker's other streams share.

**Test.** `SlowStoreTest`, and `RequestPoolTest.regainsConcurrencyForKeysDespiteASlowServer`.
