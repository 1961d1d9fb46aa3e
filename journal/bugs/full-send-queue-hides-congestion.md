# Full send queues hid a throttled owner

Found by seed 400338 of the random simulation at `875261d6`, and diagnosed by a model. An owner with an uplink of 154 kB/s committed with a delay of over 3 s, and was never replaced.

**Cause.** Congestion was the delay of a ping, which waits only behind the send queue. That seed's queues were small, so the backlog stayed in the log and the pings were timely. With the real 4 MiB,
that takes a connection that carries over 40 MB/s.

**Fix.** A broker is also congested once every quorum has had a full send queue for 100 ms.

**Test.** `ThrottledBrokerTest.replacesOwnerWhoseEntriesWaitForSendQueue`.
