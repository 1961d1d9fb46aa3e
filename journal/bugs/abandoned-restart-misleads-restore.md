# A mirror's abandoned restart made a restore omit records

A mirror's owner stored the descriptor of a restart that passed an origin of the primary, and failed before its proposal. The cluster was then promoted, and acknowledged and offloaded the offsets 0 to 9.
A restore from its bucket succeeded, but its stream started at offset 20.

**Cause.** Descriptors sort by their number of origins, and then by their start. The abandoned one had as many origins as the promoted stream, and a later start.

The restart's checkpoint was a second instance: its index was in the range that the promoted stream used. These two are the only puts that do not follow from committed metadata or a committed entry.
A deposed mirror's other puts are objects of committed entries, continuations that every owner derives alike, and snapshots that the primary has committed and whose ids a promotion never reuses.

**First fix, removed.** The promotion listed the descriptors, and completed an abandoned restart. That missed a put that took effect after the listing.

**Fix.** The metadata records the primary's generation (`Mirror.primarySkipCount`) before a restart stores anything of it. The promotion's origin skips the index ranges of all recorded generations and 64 more,
and a descriptor's key has the sum of the skips instead of the number of origins. So both late keys sort before every key of the promoted stream, whenever they arrive.

**Other options.** To store the descriptor after the proposal leaves the checkpoint's put, and the checkpoint is too large for the metadata. A fixed skip fails for the standby of a promoted cluster, whose restart passes a skip of the same size.

**Tests.** `EarlyPromotionTest.restoresEveryNewRecordAfterAnAbandonedRestart` and `ignoresPutsOfAnAbandonedRestartThatFollowThePromotion`.
