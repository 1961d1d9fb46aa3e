# An unreachable owner kept its streams

Model testers blocked a broker's listen port, mistyped its `advertise` address, or dropped the large packets to it. Its streams took no
write for the whole fault, balancing gave it more, and the status was `HEALTHY`.

**Cause.** Every signal of a broker's health came from the connections that it opens.

**Fix.** Each broker pings the others on the connection that forwards appends: with padding at each connect and periodically, and after each 64 KiB of appends. It reports
a link that makes no progress. A broker that every other zone reports loses its streams and is no candidate, and the status shows `broker_unreachable`.
A limit on a ping's latency would have taken a saturated link for a fault, and a test of connections alone would have missed the MTU.

**Cost.** About 25 KB/s on each used link between brokers, and as much for all of a broker's other links. Writes stalled for 1.8 to 2.2 s in the testers' cases, on a loaded machine.
If only two brokers run, nothing tells whose end of the path is broken, so the fault of a follower can cause one handover:
`keepsOwnerWhenTheOnlyOtherBrokerCannotConnect` is expected to fail. Servers need wire version 3.

**Why that handover stays.** With two brokers, "the follower cannot connect" and "the owner's port is blocked for the follower" drop the same packets. Only the clients decide whether a handover is needed.
In one run, a reader reaches both brokers, and has a waiting session on the follower and a working one on the owner. In another, one reader reaches only the follower, and a second only the owner.
Clients are anonymous, so the servers see the same sessions, and the second run stalls for good without a handover. A controller as a witness would not show what clients reach, and the port need not be open to it.
So no rule in the servers avoids the handover safely. Clients would have to report that they have no working broker, which those of wire version 2 cannot. Afterwards both brokers serve the stream, and it does not move again.

**Test.** `UnreachableOwnerTest`, and the faults `BLOCKED_LISTEN_PORT` and `INBOUND_MTU` of the random runs.
