# A second process spoke for a controller

A model tester ran a second, empty controller with a live one's id. Its empty health report voted a broker down, and its empty log status let a stale log win an election.

**Cause.** A controller accepted any inbound connection that named a peer's id.

**Fix.** A controller answers each connection with its random run id. `PeerRuns` accepts messages only from the run that last answered at the peer's configured address, and counts
only that run as a witness of a clean stop. Any other is reported as `duplicate_node`.

**Cost.** A controller is heard only after its peer has redialed it, up to 160 ms after its start. One at a new address is `down`, not `joining`, until the others have that address.

**Test.** `DuplicateProcessTest`, and the random fault `DUPLICATE_PROCESS`.
