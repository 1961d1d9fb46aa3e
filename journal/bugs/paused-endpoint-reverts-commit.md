# A paused Kafka endpoint applied an old commit

A model paused an endpoint with a commit of offset 200 in its socket. The client committed 300 elsewhere. When the endpoint resumed, the position returned to 200. After a rewind by `reader set`, the same skips records.

**Cause.** A commit replaced any position, and only the endpoint's own memory of the group guarded it.

**Fix.** Each connection remembers the offset that it has last fetched or committed. If the stored one has since gone back, or beyond the commit, the endpoint closes the connection, which also drops the commits behind it. A [later fix](paused-commit-overrides-reader-set.md) extends that to any change.
A client that still waits repeats the commit on a new connection. `compareAndSetPosition` makes the check and the change one step.

**Rejected.** Detecting a pause needs a timeout, and misses a delayed packet. An error code would admit the next commit in the socket.

**Cost.** After another client has moved the group back, one commit is repeated. A connection's first commit has nothing to compare with, unless it has fetched the offset, as each consumer does that resumes at it.

**Test.** `KafkaGroupIT.overtakenCommitChangesNothing`.
