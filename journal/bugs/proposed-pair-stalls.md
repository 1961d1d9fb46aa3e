# A proposed roll to two members stalled when one of them failed

**Found by** a model, by reading; the simulation showed it. Without controllers, a target was slow for a moment, and the owner proposed a segment on the
other two. When one of those failed, nothing committed, although the old ensemble had a quorum.

**Cause.** The owner cannot know whether a proposal has committed. If so, a successor fences only the pair, and one member's reply is enough. So from the
proposal on, every commit needs the pair, and silent controllers made that last for their whole outage.

**Fix.** After the copy, a roll waits in the phase `PREPARING` until the controllers commit any change of the stream; `PrepareRoll` is one that does nothing else. Meanwhile the old ensemble
commits alone, and the roll can be abandoned. A read would not do as the proof, since controllers with hung disks still answer reads. The model needs no change, because its copying phase can last for any time.

**What no protocol avoids.** The last message of a roll can be lost, so the controllers can fail between the two commits. The stream then depends on the new ensemble, exactly as if they had failed
one commit later, after the roll. A further round only moves that moment.

**Cost.** One more commit of the controllers for each roll, but none for a takeover. A variant in wire version 3 and controller log 4.

**Test.** `ControllerFailureTest.keepsCommittingWhenMemberOfProposedPairFails`, with stopped controllers and with hung disks.
