# A reply counted for whichever target had the address

A model tester started one target at another's former address. A takeover then ended without the only intact copy, and lost 100 acknowledged records. An audit counted
one copy twice, and a deletion one fence.

**Cause.** Only the probe compared the peer's node id. Fences, audits and reads used the link unchecked.

**Fix.** Each `Link` of a node names the role and id that it expects, and closes any other peer's connection before it counts as connected. That covers links to targets, brokers
and controllers. A client's links name none, since any broker of the cluster serves it.

**Cost.** A `controllers` map whose addresses are swapped no longer works. The log names both ids.

**Test.** `ReusedAddressTest`, and the random fault `REUSED_ADDRESS`.
