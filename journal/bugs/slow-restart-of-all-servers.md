# Writes stalled long after a power loss of all servers

Model testers saw stalls of 12 to 18 s, and once 28 s, after an outage of 3 s. Another model killed all nine servers under a load on six streams, restarted them after 3 s, and split the time by their logs.
The data was on tmpfs. All processes shared one machine of 32 cores, whose load average was 140 to 185, so every step is slower than on dedicated machines.

| Seconds after the kill, in two runs each | Warm-up | No warm-up | 68925da, with warm-up |
|---|---|---|---|
| The last JVM has read its configuration | 11.0, 9.1 | 10.2, 8.6 | 8.9, 8.3 |
| First leader | 12.3, 7.8 | 10.2, 9.2 | 9.4, 9.7 |
| The last node stops waiting for its warm-up | 15.6, 14.2 | | 14.7, 13.2 |
| The last target has started | 14.3, 14.9 | 13.2, 10.4 | 12.5, 12.5 |
| The last broker has started | 24.4, 18.8 | 16.0, 13.8 | 22.1, 19.0 |
| First assignment | 23.7, 20.0 | 15.7, 15.1 | 18.9, 19.0 |
| First takeover complete | 31.5, 21.9 | 17.9, 15.9 | 20.5, 22.4 |
| Longest stall of any producer | 39.4, 26.3 | 21.4, 18.6 | 28.7, 29.6 |
| Assignments of the six streams | 42, 12 | 14, 8 | 12, 12 |

A third pair of runs stalled for 37.2 s with the warm-up, and 16.8 s without. No run lost or reordered a record.

**Cause.** The time goes to starting JVMs, not to a timer. The election takes at most 1.5 s after the last controller has started, and the first assignment comes at most 1.3 s after the last broker.
No hold-down delays it. A node joins early as intended, but its warm-up continues and competes for the cores: brokers start 3 to 11 s later, miss heartbeats, and lose the streams that they have just got.
That matches the stall of 28 s with its many changes of owner.

**The promises.** P3 covers the loss of one node or zone, not of all. "A warm-up never prolongs an outage" holds in that no node waits for its end. It does not hold without spare cores, here or in 68925da:
that is the known issue of CPU starvation. A node also starts only after the election has shown it the outage, and not beside it.

**Not changed.** Ending the warm-up at the outage would leave the node cold for the next peak. Starting it only after the cluster is available would avoid both, but changes every server's start. Neither was tried.
`--warm-up=false` avoids the cost.
