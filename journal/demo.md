# The demo and the example matcher

All numbers are single runs on a 32-core machine that other builds loaded to a load average of 30 to 115. They show
direction only.

## One recovery procedure for the matcher

After a failed append, the book is ahead of the committed cursor. The options were to keep the uncommitted batches and
send them again, or to rebuild the book by replay. Replay is also what a start and a takeover need, so it is the only
path. It costs time: in the demo, replaying about 970,000 records paused the reports for about 1 s. The acks continued.

One request can cause many reports, and they must be in one batch, because the cursor cannot point inside a request. A
limit of 10,000 lots per order bounds them to 20,001 records, or 860 KB.

## A checker of its own

The rig's checker works on a workload plan's generated payloads, so it does not fit real orders. The first list of checks
would have passed a cluster that rejected every order after the kill. So each gateway's last request must be acknowledged.

## Two cores

Both runs shared cores 30 and 31 with other processes, and both passed every check.

| Setting | Ack p50 before the kill | Stall | Rejected |
|---|---|---|---|
| C2, 2,000 requests/s | 94 to 204 ms | 2,617 ms | 5,894 of 35,964 |
| C1 only, 1,000 requests/s | 18 to 80 ms | 1,270 ms | 0 of 17,981 |

Both changes were made together, so their separate gains are unknown. On 18 shared cores at 30,000 requests/s, the p50
was 3 ms and the stall 631 ms.

## The command line, as a new user

| Input | `produce` | `consume` |
|---|---|---|
| 1 line | 1.5 s | 1.4 s |
| 200 lines of 1 MiB | 4.3 s | 2.6 s |
| 5,000,000 lines, 265 MB | 3.5 s | 3.9 s |

The start of the JVM, which loads 3,100 classes, dominates a small input. A dynamic CDS archive took `consume` from
1.34-1.51 s to 0.96-1.02 s in three alternating runs. It is not used: it printed three errors about
`--enable-native-access` at each start, and it needs a training run against a cluster after each build.

The README's Java example printed its 2 lines among about 55 lines of Netty's debug log, because Logback defaults to
DEBUG. The command now names a configuration.
