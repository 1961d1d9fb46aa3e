# The warm-up

**Problem.** A venue goes from idle to its peak in 100 ms. `venue-peak.yaml` had an ack p99 of 1,000 ms in its first second, and
`market-open.yaml` with TLS rejected orders while C2 used 2.5 cores. The warm-up of [failover-time.md](failover-time.md) ran 300 records
in the background, on a network and a disk in memory. So it compiled nothing with C2, and its profiles had the wrong classes.

All runs shared a 32-core machine with a load average of 15 to 150, so CPU times are high and latencies mean little. Each is a single run.

## Design

Before it registers, a broker or target runs nine nodes and three clients on loopback sockets, with TLS if it has TLS itself. The nodes
of its own role use `LocalDisk`, or `S3ObjectStore` with a server on loopback. The other roles use memory: a broker then needs no
`O_DIRECT`, and a target does not load the S3 SDK. Two takeovers and a roll come first, so that their branches are in the profiles. Traffic
continues until the compilers have worked for at most 200 of the last 800 ms. A controller has only C1, so it runs just the
failovers, in the background.

`ClientBuilder.warmUp` runs the same traffic against a stub broker. The listeners and handlers have three classes each, so their call
sites are compiled for any class, and the application's do not invalidate them.

## Result

`market-open.yaml` at 0.3, with TLS and emulated syncs. Counts are sums over a role's processes, from the open (5 s) to the end (25 s), from
`-Xlog:jit+compilation`. A deoptimization is a method that an uncommon trap made not entrant. Cores are averages from 0 to 25 s.

| | Before | After |
|---|---|---|
| Deoptimizations: 6 brokers, 6 targets, 3 clients | 515, 329, 275 | 1, 4, 40 |
| C2 compilations | 2,372, 1,022, 825 | 722, 194, 251 |
| C2 compilations in the first 3 s | 937, 577, 477 | 170, 80, 123 |
| C1 compilations | 8,226, 1,459, 1,121 | 3,260, 208, 379 |
| Compilers' cores | 1.19, 0.46, 0.35 | 0.36, 0.11, 0.12 |
| Other threads' cores | 4.3, 2.3, 4.5 | 4.9, 3.1, 5.5 |
| Run-queue wait, cores | 19.6 | 13.7 |
| Rejected orders | 239,340 | 0 |
| The rig's setup, s | 23 | 55 |

The builds also differ in other changes, such as the WAL's allocation. The other threads' cores rose in the clients too, which have no
new flag, so the cause is probably that the run waited less for cores and made smaller batches.

## Each change by itself

**What C2 compiles.** One broker with TLS, alone. The first version had not settled after 25 s, with 17 s of C2 time. Over a third of that was
for code that a real broker never runs often: the client, the target, the controller, the HTTP server, class loading, and 1.9 s of PBKDF2 with
which Netty encrypted each key for a key store in memory. Three changes together made it settle in 10.8 s: a compiler directive that leaves such
code to C1, a JKS key store, and a second C2 thread. They were not measured separately.

**Untaken branches.** C2 replaces a branch that it has never seen taken with a trap. No synthetic traffic takes them all, and the missed
ones are those of stress: a full socket, a slow probe, a timeout. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles them. Three brokers and three
targets at a rate factor of 0.05, with only about 6 cores for the whole run, and a longer limit on the warm-up:

| Brokers, targets | Old warm-up | New | New, with the flags |
|---|---|---|---|
| Deoptimizations | 181, 119 | 133, 37 | 20, 5 |
| C2 compilations | 623, 328 | 498, 121 | 374, 80 |
| C2's cores | 0.48, 0.22 | 0.32, 0.10 | 0.15, 0.06 |
| Changes of owner, all from starvation | 48 | 20 | 7 |

The starvation differed between these runs, and it causes traps itself. **The flags were removed again** (added in `02d983b`, removed in `72403cb`), as in
[failover-time.md](failover-time.md). On an idle machine, one run each of 12 s, they slowed the steady state and did not help the open:

| Ack p50, p99, ms (steal) | With the flags | Without |
|---|---|---|
| `hot-stream.yaml` | 2.2, 5.5 (0.1) | 2.0, 5.1 (0.0) |
| `market-open.yaml` | 4.9, 20.7 (0.0) | 4.3, 18.8 (0.0) |
| `venue-peak.yaml` | 5.1, 16.0 (0.7) | 4.4, 12.8 (0.1) |

They do shorten a start at the full rate: in its second second, venue peak had a p99 of 15 ms with them, and 305 without.

**The client's close.** The first client warm-up left 228 deoptimizations, against 307 without it, in the starved runs. Among the methods compiled again were those of
the loop's shutdown, and of ticks that find writes waiting. So it now closes a client before the long run, and the stub stalls for 60 ms at times. That was measured only
in the result above.

**An AOT cache gained nothing.** A broker's warm-up was the training run for `-XX:AOTCacheOutput`, which gave 55 MB. With the cache, the warm-up settled
in 13.5 s, with 41 s of CPU time for the whole start, against 11.6 s and 40 s without. JDK 25 stores profiles but no code, and C2's time is the limit. The cache instead of a
warm-up was not measured, nor were lower compile thresholds: they would lengthen C2's queue.

## Cost

The aim was 5 s and 10 s of CPU time. It was missed.

| With TLS | Alone, s | CPU time, s | All 15 servers at once, s |
|---|---|---|---|
| Broker | 9 to 12 | about 30 | 21 to 26 |
| Target | 9 | about 30 | 13 to 21 |
| Controller, in the background | | | 5 to 7 |
| Client | 6 | 13 | |

About half is the compilers', and half the traffic's, which runs in profiling code. A broker that has just started has 1.49 GB resident instead of 1.15 GB, which a
kill has to free. A restarted node returns that much later, unless [the cluster needs it](#the-warm-up-must-not-prolong-an-outage).

## Wrong guesses, and what is left

- A limit of 12 s cut every warm-up short when 15 servers started on one machine. It is now 30 s.
- Finding a free port and binding it later failed once with "Address already in use". The ports now stay bound until the node listens.
- With the default `failure_timeout`, a starved warm-up did not complete its first takeover in 20 s. It uses 600 ms.
- The loopback S3 server has no TLS, so the JDK's TLS for an `https` endpoint is still cold at the first upload.
- Brokers still compile for 0.5 cores in all, 10 to 22 s into venue peak. My guess is the S3 SDK, whose methods run a few times for each upload.
- The stub is one broker, so the client's choice among brokers still deoptimizes under stress.

## The warm-up must not prolong an outage

With the warm-up before the registration, `controller-old-disk.yaml` once stalled for 7 s: a restarted broker was still warming up when the
other two were killed. Joining at once in every case would give a cold broker its zone's clients. So `OutageWatch` reads the metadata during the
warm-up, and the node joins early only if a node of another zone is not up. `/ready` still waits for the warm-up.

## Serving first, and yielding to neighbours

Joining early was not enough. After a power loss of all nine servers for 3.2 s, nine warm-ups still took the cores that the takeovers needed: the stall was 15.2 s, against 8.5 s without any warm-up.
At the peak, a restarted server's warm-up also ran at a higher priority than its neighbour's uploads.

- A broker or target now waits for the leader's report before it starts to warm up. In an outage it joins, and warms up 5 s after it is ready. An outage that appears later cancels the warm-up.
- A new leader lists the brokers as up for its first 800 ms. So a leader that hears no broker also counts as an outage.
- The warm-up's threads and the compilers run at nice 10. Nice 19 was rejected: the carriers of the object transfers would inherit it for good, and a safepoint waits for them.
- A broker creates its S3 client and its memory reserve while it loads its credentials. That work took 0.9 s after them.

`power-loss`, with TLS and real disks, one run each on a machine with 14 to 17 cores of run-queue wait:

| | Processes' start to the last takeover | To every producer's first acknowledgement | Longest stall |
|---|---|---|---|
| 6385c03d, on a quieter machine | 8.2 s to the first | | 15.2 s |
| The same without a warm-up | 4.8 s | 5.6 s | 8.9 s |
| Now, with the warm-up | 4.4 s | 4.9 s | 8.3 s |

Of the remaining time, 2 to 3 s is the JVM's start and class loading. A class data archive was not tried. In that run the postponed warm-ups ran beside real traffic, and acknowledgements took up to 119 ms when all nine began.
So a node whose loop is over 40% busy now omits it. Waiting for a quiet period instead could start it seconds before the next open.

**Not chosen.** Joining at once whenever no leader answers would also cover a first start. But that cluster would then test its paths and place its streams while fifteen warm-ups starve it.

## Backpressure

The warm-up never filled a socket, so the first peak took branches that C2 had left out: a partial write, an unwritable connection, no credit. Its sockets now have small buffers, and its traffic has
bursts of 5 MB. With a prototype of this change, the hot owner spent 36 of the open's first 2,000 ms in iterations over 10 ms, instead of 1,843, and the worst quarter's p99 was 43 ms instead of 635.
Steal time differed (2 cores, against 6 to 9), so the gain is probably smaller.
