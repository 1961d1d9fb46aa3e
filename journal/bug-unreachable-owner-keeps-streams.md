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

**Test.** `UnreachableOwnerTest`, and the faults `BLOCKED_LISTEN_PORT` and `INBOUND_MTU` of the random runs.
