# One broker with old rights kept a producer recovering

A model tester restarted a broker with an older rights file, and ended a producer's epoch. The producer stayed `RECOVERING`, and rejected every write as `UNAVAILABLE`.

**Cause.** A request took one broker's denial as final, and each repetition started at that broker. Queries, opens, closes, operators' commands and snapshot transfers did the same.

**Fix.** `RetriedRequest` and `BrokerChannel` continue with the next broker, and report a denial once every reachable broker has given it. They and readers wait for a first dial,
which can outlast a denial in a new process. A producer whose reopen is denied rejects its writes with `PERMISSION_DENIED`.

**Cost.** A denial takes one request to each broker, and up to one connection timeout if a broker is unreachable. After a revocation, a request succeeds while any broker has the old file.
Any client could already choose that broker. If the only broker that permits a request has no quorum, the result is `UNAVAILABLE`.

**Test.** `StaleRightsTest`.
