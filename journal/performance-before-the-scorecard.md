# Performance before the scorecard

The manual had these figures until 0.3.0. They come from the rig before its [repair](rig-overhead.md#the-repair-before-the-scorecard).

## Method

All runs use the [rig](../docs/rig.md) and product of commit `946cec4`, with default settings, open-loop load and a checked history. The machines are virtual ones
with 32 AMD EPYC threads and one disk, whose [speed varies](hop-trace.md) even without steal time. Zones are 0.7 to 1.3 ms apart. No run had a safety violation.
The rig gives a broker 3 or 4 cores, so it has no [socket thread](socket-thread.md).

| Figure | Meaning |
|---|---|
| Ack | From an order's scheduled send to its acknowledgement. |
| Read | From the scheduled send to delivery at the matcher and its standby. |
| [Floor](../docs/rig.md#the-floor) | One cross-zone round trip plus one synced write, probed during the same run. Its p99 includes the probe's own wait for a core. |
| Emulated | The disks are in memory, and each sync takes 400 µs. Nothing is durable. |

A cell with parentheses is the median of three alternating runs, and their range.

## Venue peak

1.5 million records/s on 48 streams, for 60 s, emulated. No order was rejected.

```sh
./orderbus workload run workloads/venue-peak.yaml --emulated-sync-micros 400 --report peak.json
```

| | Without TLS | With `--tls` | Limit |
|---|---|---|---|
| Ack p50, ms | 4.2 (3.9–4.2) | 5.9 (5.3–6.8) | |
| Ack p99, ms | 7.8 (7.2–8.2) | 18.2 (16.6–29.1) | 10 |
| Ack p99.99, ms | 22 (22–30) | 39 (36–50) | 50 |
| Read p99, ms | 8.2 (7.6–8.6) | 16.2 (14.8–27.2) | 10 |
| Read p99.99, ms | 38 (34–105) | 49 (30–171) | 50 |
| Floor p50, p99, ms | 1.7, 4.8 | 1.7, 5.3 | |
| Server cores | 12.1 | 12.4 | |
| Changes of owner | 14 | 0 (0–2) | |
| Steal time, cores | 0.0 | 0.5 (0.0–2.4) | |
| Runs within every limit | 2 of 3 | 0 of 3 | |

Traffic starts at the full rate 10 s before the measurement, and its worst quarter second has a p99 of 390 to 930 ms. With TLS, the brokers' event loops
[set the tail](hop-trace.md).

## One hot stream

200,000 orders/s from 12 producers, and one output for each, for 12 s on the real disk. [Aeron Cluster](../docs/peers.md) runs synced. Neither has TLS.

```sh
scripts/compare-peers --systems orderbus,aeron --duration 12s
```

| | orderbus | Aeron Cluster | orderbus / Aeron |
|---|---|---|---|
| Ack p50, ms | 2.1 (2.1–3.2) | 3.3 (3.2–3.6) | 0.65 |
| Ack p99, ms | 5.5 (5.3–26.3) | 4.6 (4.4–5.2) | 1.2 |
| Ack p99.99, ms | 11.0 (8.2–74.9) | 10.4 (9.7–11.4) | 1.1 |
| Read p50, ms | 2.3 (2.3–3.4) | 3.3 (3.2–3.5) | 0.69 |
| Read p99, ms | 5.7 (5.5–26.7) | 4.7 (4.6–5.3) | 1.2 |
| Floor p50, p99, ms | 1.8, 4.9 | 1.8, 4.5 | |
| Server cores | 7.4 | 6.0 | |
| Steal time, cores | 0.1 (0.1–3.6) | 0.0 (0.0–0.3) | |

## Other workloads

Single runs, mostly on a contended host.

| Workload | Ack p50, p99, p99.99, ms | Floor p50, p99, ms | Steal, cores | Limits |
|---|---|---|---|---|
| `light-load.yaml` for 15 s, TLS, real disk; 9.3 server cores | 2.5, 5.9, 23 | 1.8, 3.7 | 0.7 | Met |
| `hot-stream.yaml` for 15 s, TLS, real disk | 2.2, 14.0, 25 | 1.9, 6.8 | 1.6 | Missed |
| `cold-replay.yaml`, real disk; the slower reader reached the tail in 12.8 s | 2.1, 36, 117 | 1.8, 11.3 | 1.2 | Missed |
| `market-open.yaml`, emulated | 4.7, 32, 195 | 1.8, 5.9 | 2.1 | Missed |
| `venue-peak.yaml` at 0.5 for 30 s, TLS, all six targets on one real disk | 11.5, and 217,662 orders rejected | 4.3, 46 | 2.4 | Missed |
