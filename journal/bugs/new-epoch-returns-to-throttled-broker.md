# Each new epoch returned to a throttled follower

Found by seeds 300301, 400290, 1100254 and 1101094 of the random simulation at `875261d6`, and diagnosed by a model. Producers got no acknowledgement for over 5 s, although other brokers worked.

**Cause.** The stall timeout starts after the recent latency of acknowledgements. A throttled follower had raised that to over 1 s, so the write timeout came first. It ended the epoch without a demotion,
and the next epoch attached to the same broker, with the same latency and a new stall timeout.

**Fix.** A write that misses its deadline ranks the selected broker last for 3 s. That is [now 10 s](../link-measurement.md#tests-that-flipped).

**Cost.** After a write timeout with another cause, the producer also uses another broker for 3 s. Clients of 68925da keep the bug.

**Test.** `ThrottledBrokerTest.leavesFollowerThroughWhichWritesTimeOut`.
