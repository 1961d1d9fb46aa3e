# A name whose first address led to the wrong process was never left

A model tester found this in the code, and a test on real sockets repeated it for another node and for an earlier cluster.

**Cause.** `HostResolver` learned only of failures before the end of the handshake. The checks of the node id and the incarnation follow it.

**Fix.** Both call `Connection.recordWrongPeer`. Other closes still record nothing, because the next dial would leave a working address for a dead one.

**Test.** `WrongPeerTest`.
