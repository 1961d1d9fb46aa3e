# A proposed roll to two members stalls when one of them fails

**Open.** A model found it by reading, and the simulation shows it. Without controllers, a target is slow for a moment, and the owner proposes a segment on the
other two. If one of those fails, nothing commits, although the old ensemble has a quorum.

**Why the commit must wait.** The owner cannot know whether the proposal has committed. If so, a successor fences only the pair, and one member's reply is enough. An entry
that this member lacks would be lost after its acknowledgement.

**Not attempted.** Withholding the proposal while the controllers are silent would narrow the case, but they can fall silent just after it. It takes three faults, and
writes resume when the member or the controllers return.

**Test.** `ControllerFailureTest.keepsCommittingWhenMemberOfProposedPairFails`, expected to fail.
