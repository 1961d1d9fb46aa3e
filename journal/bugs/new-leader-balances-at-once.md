# A new leader forgot the pause of balancing

A model tester killed a broker and then stopped the leader. The next leader moved four streams within the 30 s that follow a failover.

**Cause.** Only the leader that planned a failover or a move started the delays.

**Fix.** A follower starts them at each change of owner that it applies, and an imbalance must persist under the new leader.

**Cost.** A follower cannot tell a move from a failover, or an old entry from a new one. So balancing also pauses if a controller becomes the leader within 30 s of a move, or of its own start.

**Test.** `BalancingDelayTest`.
