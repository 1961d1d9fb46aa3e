# An unreachable owner ended live sessions

The new `IdleStreamCheck` of the random runs found it, with a blocked listen port. A model also found it by reading, for a short isolation with a long `failure_timeout`.

**Cause.** The timers ran while the owner believed that it could commit. With a blocked port it can, and gets no heartbeat. When isolated, it ordered
the ends before its connections timed out, and committed them at the heal.

**Fix.** A silence of 250 ms counts as an outage: of the quorum, or of all followers in other zones. The latter pauses the timers only for as long as a failover can take,
or while no client and no follower is connected: then nobody could read the event.

**Cost.** Such a silence can delay a crashed producer's event, as a loss of the quorum does.

**Still open.** If no broker runs in another zone, a blocked port looks like the end of all clients, whose sessions must time out. Sessions also end if the port is blocked only
for some clients, and the owner cannot be replaced.

**No fix is possible.** Take two runs that are equal until a time T. In the first, a firewall then drops all packets from some clients to the brokers' ports. In the second, those clients lose power.
Clients connect only to brokers, so every server receives the same packets in both runs, and acts the same. The second run must end the sessions after their timeout, and so the first does too.
A block of the whole port adds no evidence if only one broker runs: [the port is open](../../docs/deployment.md) only to clients and brokers, so a failed connection from a controller or a target is normal,
and a broker's connection to itself does not pass the network. A pause whenever no client is connected would only move the error to the second run.

**Test.** `LiveSessionTest`, with `OWNER_PORT_BLOCKED` and `OWNER_ISOLATED`, and `keepsSessionsWhileNoControllerCanReplaceBlockedOwner`. `keepsSessionsWhilePortOfOnlyBrokerIsBlocked` is expected to fail.
