# A mirror's abandoned restart made a restore omit records

A mirror's owner stored the descriptor of a restart that passed an origin of the primary, and failed before its proposal. The cluster was then promoted, and acknowledged and offloaded the offsets 0 to 9.
A restore from its bucket succeeded, but its stream started at offset 20.

**Cause.** Descriptors sort by their number of origins, and then by their start. The abandoned one had as many origins as the promoted stream, and a later start.

**Fix.** Before a promoted mirror ends its generation, `MirrorPromotion` reads the last descriptor. If that has more origins than the metadata, it proposes that restart first. The restart's checkpoint was confirmed before its descriptor was stored.

**Cost.** One listing for each stream of a promotion. A put of the failed owner that takes effect after that listing is still missed.

**Test.** `EarlyPromotionTest.restoresEveryNewRecordAfterAnAbandonedRestart`.
