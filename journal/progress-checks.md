# What healthy means

## The problem

The status checked that processes answer, not that they work. On the unfixed code, 10 of the 11 cases of
`ClusterStatusTest` failed; the other one checks for false alarms. The list of problems was empty with a hung or failing
controller disk, and with controllers that could not commit. Without a leader no stream was named, and an isolated zone
declared the cluster leaderless.

## Reporting

A node polls its components for their current problems (`NodeProblems`). With set and clear calls, every path that ends
a problem would have to remember to clear it.

## Stalls

`StallDetector` takes a position and whether work is pending, once a second. It serves disk syncs, Raft commits, stream
commits and the watermark, so it needs no list of causes.

- **A probe file, not timing of real I/O alone.** An idle controller and an unused spill directory do no I/O. A periodic
  empty Raft entry would cover only the controllers, and cause snapshots. The probe adds nothing to the append path. The
  Raft log's own syncs are watched too, since one file can hang alone; the brokers' probes cover the WAL.
- **5 s** is the limit for writes to resume, so no successful failover raises a stall. Offload gets the checkpoint
  interval plus 15 s; its usual lag is up to 6 s.
- **Samples, not clock time.** A process that resumes after a pause would otherwise report a stall of everything.
- A leader with a hung disk stays the leader, since its two followers commit without it.

## Without a leader

Controllers hold the nodes' conditions, but all three can be down. So the broker that is asked collects the other
brokers' conditions itself, and a stream that none of them serves has stopped. The first version still named no stream
once the owner had restarted: that broker had no metadata, and answered first. The client now asks for a broker that
knows a leader, then for one with metadata, then for any.

A zone cannot tell its own isolation from the loss of both others. `minority_view` states what it knows, and marks the
streams as unserved in that zone only.
