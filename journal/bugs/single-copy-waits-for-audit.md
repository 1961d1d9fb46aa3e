# A single copy waited for the periodic audit

A model noted it in [an earlier entry](../single-copy-repair.md), and the simulation reproduced it. A rolled-back, corrupt or lagging member left a closed segment with one copy for up to 10 s, and for as long as a backlog drained.

**Cause.** Only a replaced disk, which the metadata shows, started a repair at once. Each advance of the watermark restarted the audit interval.

**Fix.** The owner remembers which members had a complete copy, with each one's boot id and count of corrupt segments. A closed segment without two such
confirmations is audited after 625 ms, and then with backoff. That audit copies only if a silent member's return would not restore two copies, so a restart
copies nothing. The watermark postpones the periodic audit only while the chain has no closed segment.

**Cost.** One request to each member of a closed segment that lasts 625 ms.

**Test.** The three tests of `UnreadableCopyTest` whose names end with `AtOnce`.
A full target does not delay that audit: `copiesSegmentOfRolledBackDiskAtOnceWhileOtherHolderIsFull` passed without a further change.
