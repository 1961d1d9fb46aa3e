# The restart of all servers

**Problem.** After a power loss of all servers, writes must resume within 5 s of the processes' start, with one takeover for each stream. [Earlier runs](return-at-peak.md#a-power-loss-of-all-servers)
had nine servers and 50,000 orders/s. At the venue's peak, with 15 servers and TLS, release 0.4.0 needed about 9 s, rejected orders for 17 s more, and changed owners throughout.

Real runs are single ones of `peak-power-loss.yaml`, with TLS and emulated syncs. The rig gives a zone's five servers six cores, so their start is limited by CPU time, and overlapping two steps gains only where one of them waits.

## Where the time went

Times are seconds from the first `exec`. The first column had 3.2 cores of steal time, and its zero is estimated from the rig's log, so it overstates the gain.

| Step | Release 0.4.0 | With the archive, the overlap and C2's priority |
|---|---|---|
| The controllers have their credentials | 2.3 | 1.0 to 2.0 |
| A leader | 4.1 | 3.0 |
| Brokers and targets have their credentials | 3.9 to 4.6 | 2.2 to 3.1 |
| The targets have scanned their WALs | 6.9 to 7.6 | 3.0 to 4.0 |
| All nodes are registered | 7.9 | 4.2 |
| The first takeover ends | 8.4 | 4.65 |
| First acknowledgement of each of 576 producers | | 4.6 to 7.7; 6.7 for all but two streams |
| The last second with rejections begins | 26 | 8 |
| Rejected orders, with those of the outage | 10.4 million | 6.3 million |

## The start's CPU time

One server alone with TLS, until its log line `started` and 0.5 s more, on three cores of a busy machine. These are user seconds, from one or two runs each.

| Target | CPU time, s | Main thread | C2 |
|---|---|---|---|
| Release 0.4.0 | 5.6, 5.7 | 1.6 | 1.1 to 2.7 |
| An AOT cache | 4.3, 4.6 | 1.2 | 1.1 |
| A dynamic class data archive | 3.7 | 1.1 | 0.8 |
| **A static class data archive** | 3.4, 3.8 | 1.0 | 0.8 to 1.0 |
| The same without C2 | 2.3, 2.6 | 1.0 | |

With all changes, a controller needs 1.8 s instead of 2.2, a target 3.6 instead of 4.9, and a broker 4.0 instead of 5.9.

- **The AOT cache was worse than the older archive.** With ZGC, JDK 25 stores no heap objects, and then the cache has no lambda classes. The static archive also needs no archive of the JDK as its base.
- **The archive is an explicit command**, `archive-classes`. A server could write it at its exit, but a power loss has no exit. A class list in the repository would go stale. I first let `workload run` create it in the
  background, and removed that: the job outlived the run's sandbox. The JVM checks the JDK, the jars and a checksum, and otherwise starts without the archive.
- **C2 took a quarter of the start**, largely for class loading and for the JDK's P-256 arithmetic, which verifies certificates. It now has nice 10 from the start. Its exclusions had applied only with a warm-up, so a server that joined cold compiled the S3 SDK too.
- What remains is flat: 0.4 s until `main`, 0.3 for the command line and the configuration, 0.25 for Netty and 0.5 for TLS. A certificate's verification in BoringSSL would be faster, and was not built: it changes who is trusted.

These three were not timed apart on the rig.

## Waits

A target asked the leader whether to warm up, and only then scanned its WAL, for 1.9 s. It now scans at once, and asks on a second event loop. At a first start, that also writes the WAL's files during the warm-up.
The scan still follows the credentials: with a wrong `cluster_id`, it would otherwise format a directory before the certificate shows the mistake.

The rig's set-up did not get shorter. Fifteen warm-ups fill the servers' cores, and the brokers' are the longest. Starting the clients' processes beside them would save about 12 s, but take cores from warm-ups that already approach their limit of 30 s.

## Cold servers

| Observation | Cause | Change |
|---|---|---|
| C1 got 0.3 s in each 5 s, and waited for 4.4. The controllers lost their leader. | It had nice 10, below the uploads. So the loops interpreted code for 25 s. | Only a warm-up lowers its priority. |
| An election 4 s after the controllers began their warm-up | It ran on the saturated cores. | They omit it after a restart of all brokers. |
| On a contended host, the targets warmed up for 30 s under the peak. | The takeovers came late, so the 5 s that decided this were mostly idle. | Only the second half counts, and later load ends the warm-up. |
| With 4,096 streams they did so on a quiet host too, with 60% of their CPU time. | Their loops ran for a third of the time, and waited for a core for another. | The wait counts as load. Not timed since. |
| The hottest stream shared its broker with eight others, and 45 streams moved again. | Restarted controllers know no rates, so they placed and balanced by count. | Each stream returns to its broker, and nothing moves for 30 s. |
| 136,000 orders that were sent during the outage became unknown after it. | Each producer transmitted up to 1.5 s of backlog, which left the cold servers 0.5 s. | After an outage, a backlog older than 250 ms is rejected. |

`PeakRestartTest` shows the last two: 869 unknown writes without the last change, and none with it. It found two further sources of moves. A new leader took the metadata that it had loaded for a failover,
and a cold broker that failed a test of its path enabled the relief of saturated owners.

My first rule restored the owners whenever each broker had a stream. After brokers had stopped one by one, the first streams of the emptied broker made that true, and the rest went back to the last one. The rule now counts only the runs from before the restart.

## Result

One run on the benchmark machine, at 0.02 cores of steal time, had all changes but the loop's wait. **It still misses the 5 s.** Orders committed from about 5 s after the start, at half the rate in the next second, and the slowest producer resumed at 7 s.
The last rejection came at 16 s, and 218,000 orders were unknown, with those in flight at the loss. The controllers changed their leader once, 10 s after the assignments, and 13 streams left saturated owners. I suspect that the one
caused the other: a new leader takes its predecessor's assignments for a failover. The final read was cut short in this run and in the table's, so their histories are not fully checked. A run on a contended host was, and had no violation.

## 4,096 streams

`streams-power-loss.yaml` **misses the 5 s**. These are single runs, each with under 0.3 cores of steal time, on two machines. Both had the targets' warm-ups of the table above.

| Seconds after the start | C1 at nice 10, on the slower machine | C1 at nice 0, with shorter traffic |
|---|---|---|
| The assignments | | 6.4 to 8.4 |
| The takeovers | About 7 to 22 | 7.2 to 13.8 |
| Orders commit at the full rate | Not within 22 | 14 |
| Streams that moved again | Over 600 | None |

Before the assignments, the controllers lost 0.8 s to repeated elections, and the brokers took 1.8 s from their start to being candidates. The brokers' loops then ran for 80% of the time, and C2 got 4% of a core each.
A quiet stream writes a checkpoint only with its object, so every 17 s here, and its takeover reads each later entry by itself. Checkpoints between objects would shorten that, and were not built.

## Idle clients

`idle-clients.yaml` had never run on a quiet host since [its last changes](idle-clients.md#5000-clients-with-tls). Release 0.4.0 meets all its limits there, at 0.02 cores of steal time. Writes resumed 3.7 s after the brokers' start.
The handshakes then kept the ack p99 at 26 to 52 ms for 4 s, no order was rejected, and no broker missed a heartbeat. So I changed nothing in them: a slower admission would lower that latency, and miss the 10 s.
What the idle clients add to a broker with TLS was not measured: the run has a busy stream throughout.
