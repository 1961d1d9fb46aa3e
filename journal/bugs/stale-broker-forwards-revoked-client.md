# A broker that had missed a revocation served the client

Found by a model tester. A broker was cut off from the controllers during `rights revoke`, and missed the command's one request. It forwarded the revoked client's appends
without a time limit. The manual conceded two more cases: reads at an isolated broker, and a former administrator's command that a returning broker passes on.

**Cause.** A broker used its copy of the rights until somebody told it of a change, and the command took silence for success.

**Fix.** `RightsLease`: a broker serves for 2 s after it has asked a controller quorum or targets in two zones. The command waits until the targets that lack the change are in one zone
(`RightsWitnesses`), and then for 2 s. A commit needs targets in two zones too, so streams still commit without controllers. What is in transit carries a version: a follower states it on its connection
(`ForwardingBrokers`), and a controller takes it from the connection's last heartbeat.

| Rejected option | Why |
|---|---|
| Only a version on forwarded requests | An isolated broker still serves reads, and a stale owner takes its own clients' appends. |
| A version in each batch, refused at once | Brokers get a change milliseconds apart, so each change would refuse other clients' writes. |
| Exit with 7 whenever a broker is down | A removed broker stays unknown, and a dead one would block every revocation. Below feature level 6 it is the rule, since that broker may run 0.5.0. |
| Closing all sessions at the expiry | Built first. `InputLimitsTest` failed on a busy machine: a stall of the loop closed healthy connections. They now close after a failed renewal, or with an append. |
| A lease from the controllers alone | Streams would stop without them. |

**Cost.** With TLS only. A broker without a lease serves no reads: a zone that is cut off, or the last of three. Each broker makes two linearizable reads a second, and reads the clock for each client message and up to three times for each delivered entry;
that was not timed. Brokers accept rights from targets, so a target's key can forge them. The wire format has `ReadTargetRights` and `ReadRights.enforcedVersion`.

**Open.** A change does not wait for a target that is removed, declared lost, or drained and down. If that still runs, a broker that has missed both commands counts it for its lease.
The HTTP port and the status need no lease, so that a cluster without a quorum can be diagnosed. `RightsLeaseTest` has a case for that target and one for the status, which are expected to fail.

**Tests.** `RightsLeaseTest`. The random simulation revokes clients in 30% of its runs (`RevocationDriver`), and has the planted bugs `rights-without-lease` and `rights-lease-from-one-zone`.
250 seeds missed both while the revocations only overlapped the existing faults, which end too soon. Each such run now has a cut that lasts until a confirmation.
