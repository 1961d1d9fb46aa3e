# An evicted producer's state was reported as expired after its page had moved

A model tester suspected it from reading, and the simulation confirmed it. A follower without the object store was reading a page while the owner copied it and the
old entry expired. The producer got `ProducerExpired`, although the copy had its state.

**Cause.** `ProducerSearch` passed on the failure of a read without looking at the table again.

**Fix.** It reads the page's new position. A table that is older than the retained start gives `UNAVAILABLE`.

**Test.** `ProducerEvictionTest.followsAPageThatIsCopiedDuringItsRead`.
