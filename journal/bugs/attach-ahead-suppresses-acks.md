# An attach above the last sequence suppressed acknowledgements

Found by a model tester, on real processes.

**Symptom.** A client of the wire protocol attached with too high an `ackedSequence`. Its batches committed, and it got neither an
acknowledgement nor an error.

**Cause.** The broker checked only the lower bound. A follower can be behind, so it cannot check the upper one at the attach.

**Fix.** The broker closes the connection with the cause if the client appends an uncommitted batch that it claimed as acknowledged, or if a
batch commits that has `ackedSequence` before its last record.

**Cost.** A client that retransmits below its own `ackedSequence` can be disconnected by a follower that is behind. The Java client does not
do that.

**Tests.** `WrongPositionTest.rejectsAnAppendThatTheAttachClaimedAsAcknowledged` and `rejectsASessionWhoseSequenceIsInsideALaterBatch`.
