# A primary without a controller quorum neither prevented a promotion nor yielded to it

A model found it on real processes.

**How it showed.** Two of the primary's controllers were down. It still acknowledged writes and fed the standby, but `cluster promote` exited with 0, and both clusters took appends until the controllers returned.

**Cause.** The check asked whether the last read of the primary's metadata had succeeded, which needs the controllers. One failed read sufficed, as in an election or after the loss of the polled broker. The fence was a change of the metadata, so it needed them too.

**Fix.** A broker refuses the promotion while it has a connection to any broker of the peer, and passes it on only after it has dialed all of them in vain for 2 s.

That leaves a promotion while the link is down, and a link that returns before the controllers. So a broker that learns of a later primary stops its owners' appends at once (`TermSync.isSuperseded`).
It keeps that in memory only: after a restart, it owns no stream until the controllers return, and they then get the peer's report. `spec/terms.pml` models both rules.

**Rejected.** Counting only live feeds misses a primary whose streams the standby has stopped copying. A lease on the primary's role would stop appends whenever the standby or the controllers are down.

**Cost.** A promotion right after the primary has stopped waits for up to 2 s. A primary that has lost its controllers and targets, but not its brokers, must be stopped first, as the manual's first step says.

**Tests.** `SinglePrimaryTest`, and `RecoveryRun` with the planted bugs `promotion-needs-metadata` and `fence-needs-controllers`.
