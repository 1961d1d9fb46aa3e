# Figures of single components

These were measured on shared machines, at different commits, when each feature was built. They show orders of magnitude.
[Performance](../docs/performance.md) has the current figures.

## Time of verify and restore

Wall time of the commands in seconds, as the range of three runs (two in the last row). They shared 16 virtual AMD EPYC cores
with SeaweedFS, whose data was in memory, and with other work at a load average of 60 to 125. So these are upper bounds for
a fast store, and a remote one adds its latency and bandwidth.

| Streams | Objects | Size | `verify` | `restore` |
|---|---|---|---|---|
| 2 | 6 | 24 MiB | 4.8 to 5.2 | 5.0 to 5.9 |
| 8 | 3,200 | 12.4 GiB | 16 to 24 | 5.7 to 7.0 |
| 1 | 100,000 | 420 MiB | 47 to 90 | 8.9 to 14 |
| 4,096 | 4,096 | 17 MiB | 33 to 34 | 62 to 63 |

## Record formats

Three runs with 1,563,071 records of 19 to 50 random bytes, on a local cluster on a busy 32-core virtual machine, including JVM startup:

| Format | `produce` | `consume` |
|---|---|---|
| `length16` | 1.2 to 1.4 s | 1.1 to 1.2 s |
| `length32` | 1.1 to 1.2 s | 1.3 to 1.7 s |
| `json` | 2.5 to 2.9 s | 2.0 to 2.7 s |

## Codec and transport

Ranges of three runs on a shared 32-core virtual machine:

| Figure | Result |
|---|---|
| Encoding plus decoding one message | 36–100 ns |
| Loopback round trip, p50 | 95–99 µs, against 82–85 µs for two blocking sockets |
| Pipelined 200-byte round trips on one connection | 2.2–2.4 million per second |

## TLS

An echo between two event loops on loopback (AMD EPYC, JDK 25, median of three runs; method in
[security.md](security.md)):

| | No TLS | BoringSSL | JDK |
|---|---|---|---|
| Round trip of 200 B | 27 µs | 34 µs | 42 µs |
| CPU of both ends to move 1 GB one way | 0.9 s | 1.4 s | 2.4 s |

A handshake takes 2 ms of CPU with BoringSSL and 5 ms with the JDK, and adds one round trip to a reconnection. To measure a
workload, run `./orderbus workload run FILE --report out.json` with and without `--tls`.

## Monitoring

These medians are from a `local start` cluster on 16 busy AMD EPYC cores, with 2,000 streams whose producers and readers all
used one broker. The loop's times are from JFR's `jdk.MethodTrace`, and the others from `curl` and thread CPU time.

| Work | On the event loop | CPU of the HTTP thread | Response |
|---|---|---|---|
| Recording a batch (measured alone) | 20 ns, and a 30 ns clock read for each message of batches or acks | | |
| Scrape of that broker | 0.3 ms, then 62 steps of 0.09 ms | 44 ms | 1.5 MB, 14,000 series |
| Scrape of the leader | 0.6 ms | 31 ms | 0.5 MB, 6,000 series |
| One refresh of the status page | 0.6 ms, and a scrape's steps on each broker | 31 ms | 0.7 MB |

## Seeks

Seeks in a generated history of trading days, in simulated time, at 50 to 200 ms a request and with no bandwidth limit.
Each figure is the mean and the maximum of 100 seeks on freshly started brokers, from the open to the first record:

| History | Objects | By offset | By time |
|---|---|---|---|
| 1 day | 133,459 | 4 requests, 0.25 s (0.37) | 150 requests (162), 1.7 s (2.2) |
| 30 days | 3,180,069 | 4 requests, 0.25 s (0.37) | 184 requests (199), 2.0 s (2.4) |
| 5 years | 465,527,684 | 4 requests, 0.25 s (0.37) | 236 requests (258), 2.5 s (2.9) |

```sh
./mvnw -pl simulation -am test -Dtest=LongHistoryTest -Dsurefire.failIfNoSpecifiedTests=false -DseekCount=100
```
