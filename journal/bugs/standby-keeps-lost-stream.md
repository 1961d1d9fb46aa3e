# A standby never copied the successor of a lost stream, and a promotion served the lost one

A model found it on real processes (`generations/standby-keeps-lost-stream`). `accept-older-metadata` removed a stream that the standby had, and the primary used its name again. The standby said that replication would resume by itself, and refused the deletion.

**Cause.** A mirror ended only with a tombstone, and a lost creation leaves none. A broker did not even see the loss, because it read only the changes of the primary's metadata.

**Fix.** A broker reads that metadata anew when its version jumps by a block, as each accepted loss makes it. `StreamComparison.compareIdentity` then tells a lost stream from a stale copy, by the version at which the mirror was last set.
The owner marks the mirror as `Orphaned`, and reports `standby_stopped`. The controllers let an operator delete such a mirror, and refuse a promotion until then. The mark is in the metadata, so both work after the primary is gone.

The reverse case was silent: the backup brings back a stream whose deletion had not reached the primary's bucket, and the standby can never copy that id again. It now shows `standby_stopped` too.

**Rejected.** An automatic deletion would discard the only copy of acknowledged records. Renaming the mirror would protect the successor without an operator, but names are fixed in descriptors, rights and clients.

**Cost.** A new attribute and a new change, at feature level 6. The successor is not copied until the operator acts. A standby that has not reached the primary since the loss cannot know of it; the promotion prints each stream's id.

**Tests.** `StreamComparisonTest`: `standbyKeepsAStreamThatThePrimaryHasLostUntilAnOperatorDeletesIt` and `standbyReportsAStreamWhoseDeletionThePrimaryHasLost`.
