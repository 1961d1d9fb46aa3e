# On a slow store with timeouts, watermarks advance less often than in 68925da

Open. A model tester delayed each request by 1.5 to 3 s, and let a tenth of them time out. In 90 s, the watermarks of 24 streams advanced 66 times, against 265 in 68925da.
Nothing was lost, and no permanent stop was seen.

**Likely cause, not isolated.** Since the [generation markers](bug-alternating-copy.md), a confirmation needs a generation, a copy, a listing, a check and often a second generation.
Any failure discards all of them, and one failed copy fails all streams of the round. `RequestPool` also halves on each timeout.

**No fix was tried.** The listing and its copy could be repeated alone. A generation's copy must not be repeated with the same key, since two servers could then have it.

**Test.** `SlowStoreTest` is expected to fail. In 300 simulated seconds it saw 11 watermarks, and 31 with 68925da.
