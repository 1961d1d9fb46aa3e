# A follower that dropped every batch kept its producers

Found by the random simulation. A follower with an uplink of 93 kB/s acknowledged nothing for over 4 s, and its producer never moved.

**Cause.** It answered each batch with `OVERLOADED`, and was ready again 10 to 20 ms later. Each such return restarted the stall timeout.

**Fix.** The end of a throttle does not restart it.

**Test.** `FalseRefusalTest.leavesABrokerThatDropsEveryBatchAsOverloaded`.
