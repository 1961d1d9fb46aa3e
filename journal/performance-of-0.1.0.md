# Performance of 0.1.0

These figures are from commits up to e377bc5, on the rig with the TUN delay line. [docs/performance.md](../docs/performance.md) has the current ones.

On one hot stream, orderbus's median acknowledgement latency is about half of Aeron Cluster's, and its p99 about three quarters.
Its p99.99 is higher. It misses the target of half the peer's latency.

## Method

All runs use the [rig](../docs/rig.md), at commit `ffd0d34` unless noted, on an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB of
memory and one disk: three zones 0.7 to 1.3 ms apart, every acknowledgement synced in two zones, open-loop load and a
checked history. The workload is `hot-stream.yaml` for 15 s unless noted, after a 10 s warm-up: 12 producers, and a matcher that appends
one output for each order.

| Figure | Meaning |
|---|---|
| Ack | From an order's scheduled send to its acknowledgement. |
| Read | From the scheduled send to delivery at the matcher and its standby. |
| [Floor](../docs/rig.md#the-floor) | One cross-zone round trip plus one synced write, probed during the same run. |

A cell with parentheses is the median of three alternating runs and their range. No run with a figure here had a safety
violation, and no run in the two comparisons had a rejected order or an owner change. The machine's host is shared. A run is labelled contended if its virtual
CPUs waited over 30 s in total for the host's. [journal/comparison.md](comparison.md) lists their runs.

## Against Aeron Cluster

[Aeron Cluster](../docs/peers.md) runs synced, on the same rig. These runs are from `164e098` to `e58c3c2`, for 30 s each, on Linux 7.3. All six at
100,000 orders/s were contended. These commands give the same comparison:

```sh
scripts/compare-peers --systems orderbus,aeron --duration 30s
scripts/compare-peers --systems orderbus,aeron --duration 30s --rate-factor 0.5
```

|  | orderbus, 200,000 orders/s | Aeron, 200,000 | orderbus, 100,000 | Aeron, 100,000 |
|---|---|---|---|---|
| Ack p50, ms | 2.08 (2.02–2.12) | 4.04 (4.01–4.06) | 2.60 (2.58–2.88) | 4.74 (4.53–4.91) |
| Ack p99, ms | 5.18 (5.13–6.86) | 6.76 (6.26–7.20) | 7.22 (7.14–8.08) | 9.38 (8.97–10.93) |
| Ack p99.99, ms | 17.7 (12.3–28.8) | 10.1 (9.6–15.2) | 17.9 (13.1–19.7) | 14.6 (14.0–21.2) |
| Read p50, ms | 2.23 (2.15–2.26) | 4.05 (4.02–4.07) | 2.77 (2.75–3.06) | 4.80 (4.56–4.99) |
| Read p99, ms | 5.69 (5.53–6.92) | 7.06 (6.50–7.73) | 7.71 (7.57–8.59) | 9.76 (9.36–11.39) |
| Read p99.99, ms | 18.4 (12.8–50.0) | 10.7 (10.4–15.2) | 18.2 (16.5–19.9) | 15.8 (14.7–21.0) |
| Floor p50, ms | 1.99 (1.95–2.00) | 2.17 (2.13–2.18) | 2.31 (2.27–2.43) | 2.41 (2.33–2.47) |
| Floor p99, ms | 2.82 (2.75–2.86) | 3.01 (2.98–3.21) | 5.45 (4.74–5.51) | 4.45 (4.36–5.10) |
| Server cores | 7.9 (7.9–7.9) | 7.7 (7.7–7.8) | 7.6 (7.5–7.6) | 7.2 (7.1–7.3) |

| Measure, from the medians | Target | 200,000 orders/s | 100,000 orders/s | Result |
|---|---|---|---|---|
| Ack p50 / Aeron's | At most 0.5 | 0.51 | 0.55 | Missed |
| Ack p99 / Aeron's | At most 0.5 | 0.77 | 0.77 | Missed |
| Read p99 / Aeron's | At most 0.5 | 0.81 | 0.79 | Missed |
| Ack p99.99 | At most 10 ms | 17.7 ms | 17.9 ms | Missed |
| Ack p50 / floor p50 | At most 1.25 | 1.05 | 1.13 | Met |

```mermaid
xychart-beta
    title "Ack latency at 200,000 orders/s"
    x-axis ["Floor p50", "orderbus p50", "Aeron p50", "Floor p99", "orderbus p99", "Aeron p99"]
    y-axis "ms" 0 --> 7
    bar [1.99, 2.08, 4.04, 2.82, 5.18, 6.76]
```

The ratios depend on the machine. On one with Linux 6.18, Aeron's p50 and p99 were 3.5 and 5.0 ms, and the ratios 0.67 and 1.11; see
[journal/comparison.md](comparison.md). Synced Kafka, in one run there at 200,000 orders/s, had an ack p50 of 255 ms and a p99 of 533 ms.

orderbus's tail comes from [episodes](latency-episodes.md) of up to a few seconds, in which latency reaches 15 to 70 ms. Outside them,
p99 is about 4 ms. They can take a short run above the promised p99 of 10 ms.

### With TLS

The comparison is without TLS on both sides. With `--tls`, two runs of 30 s at 200,000 orders/s had an ack p50 of 2.99 and 2.70 ms, a p99 of
**33.1 and 13.7 ms**, and a p99.99 of 67 and 41 ms. Their floor's p50 was 2.07 and 2.04 ms. Both missed the promised p99 of 10 ms, mostly
through episodes in the first 5 s after the warm-up. With a warm-up of 25 s, two more runs had 15.9 and 8.6 ms. The median quarter second of the four had a p99 of 5.9 to 7.8 ms. Encryption and its copies take about a sixth of the owner's
event loop, which is already saturated.

## Against the baseline

The tag `baseline` is the version before tuning. The rig's delay line also differs between the two commits, so the
difference covers product and rig together. In each checkout, at 200,000 orders/s:

```sh
sed 's/^duration: 120s/duration: 15s/' workloads/hot-stream.yaml > /tmp/hot.yaml
./orderbus workload run /tmp/hot.yaml --report hot.json    # At baseline, add --object-store-in-memory.
```

|  | `baseline`, one run contended | `ffd0d34` |
|---|---|---|
| Ack p50, ms | 3.17 (2.84–3.26) | 2.44 (2.25–2.46) |
| Ack p99, ms | 9.29 (7.17–9.38) | 6.05 (5.78–6.30) |
| Ack p99.99, ms | 16.8 (13.4–23.3) | 11.4 (11.3–13.9) |
| Read p50, ms | 3.34 (2.96–3.40) | 2.59 (2.40–2.64) |
| Read p99, ms | 9.54 (7.22–9.68) | 6.03 (5.96–6.66) |
| Read p99.99, ms | 17.7 (15.2–23.7) | 10.9 (10.8–13.1) |
| Floor p50, ms | 1.85 (1.79–1.89) | 1.94 (1.87–1.95) |
| Floor p99, ms | 5.63 (4.51–5.69) | 5.70 (3.64–6.07) |
| Server cores | 5.0 (5.0–5.1) | 7.4 (7.3–7.5) |

Ack p50 is 0.77 times the baseline's and p99 is 0.65 times, for 1.47 times the server cores. The difference at p99.99 is
smaller than the baseline's range, so it does not count as a gain.

## The highest rate of one stream

The highest measured rate with an ack p99 under 10 ms is 600,000 orders/s, or 1.2 million records/s with the matcher's
outputs. The target of 2.5 million a second is missed. Each row is one run without bursts, and the run at 500,000 orders/s
exceeded 10 ms, so the margin is within the noise.

```sh
sed -e 's/^duration: 120s/duration: 15s/' -e '/burst:/d' workloads/hot-stream.yaml > /tmp/steady.yaml
./orderbus workload run /tmp/steady.yaml --rate-factor 3 --report steady.json
```

| Orders/s | Records/s | Ack p50, ms | Ack p99, ms | Ack p99.99, ms | Floor p50, p99, ms | Server cores |
|---|---|---|---|---|---|---|
| 300,000, contended host | 600,000 | 3.21 | 8.60 | 15.5 | 2.07, 6.21 | 6.8 |
| 400,000 | 800,000 | 3.02 | 7.40 | 13.5 | 1.99, 5.80 | 7.0 |
| 500,000 | 1,000,000 | 3.87 | 10.19 | 17.1 | 2.07, 6.22 | 6.6 |
| 600,000 | 1,200,000 | 3.31 | 8.20 | 13.7 | 1.97, 6.17 | 7.3 |

Without a matcher or reader, in two contended runs of 8 s shortly before `e58c3c2`, 1.0 million orders/s had a p50 of 7.1 ms and a p99 of 106 ms, and 1.4 million
rejected 8%. The owner's event loop is [saturated](latency-episodes.md#the-owners-loop) there, mostly by copies and socket writes.

## Failover

The longest stall of `hot-stream.yaml` at full rate, in three runs of 33 s at `4409320` on 32 cores, two of them contended. Add the
faults to a copy of the file, about 5 s apart and in this order, each with a `duration` of 1 s (2 s for the cut). The kill and the
stop are each their new owner's first takeover. [journal/failover-time.md](failover-time.md) has the time of each step.

| Fault | Longest stall, ms | Target, ms |
|---|---|---|
| `kill` of the owner | 91, 109, 91 | 100 |
| `stop` of the owner | 58, 40, 53 | 25 |
| `kill` of a target in another zone | 16, 22, 16 | 25 |
| `kill` of the controller leader | 16, 15, 12 | 25 |
| `pause` of the owner and the controller leader | 439, 466, 458 | 500 |
| `cut` of the owner's zone | 261, 244, 243 | 500 |
| The worst of the six heals | 27, 16, 25 | 25 |

In other runs, the restart of a broker has stalled for up to 133 ms. On the machine with Linux 7.3, at `e58c3c2`, a kill of the owner
stalled for 144 and 165 ms on a quiet host. In two traced runs there, over 100 ms passed before the takeover began.

## Workloads

Single runs of each whole file at `5f4779f`, or at `042c984` for `heal-flapping.yaml`. The rate factor 0.5 is what the one disk carries.
None had a safety violation. The files with 48 streams put
19 processes on the machine, which uses 22 to 25 of its cores at any of these rates; see
[journal/latency.md](latency.md). They and `hot-stream.yaml` miss latency limits.

```sh
./orderbus workload run workloads/zone-cut.yaml --rate-factor 0.5 --report zone-cut.json
```

| Workload | Rate factor | Ack p50, p99, ms | Longest stall, ms | Longest refusal, ms | Stall, refusal and outcome limits |
|---|---|---|---|---|---|
| `hot-stream.yaml`, contended | 1 | 2.8, 8.4 | 27 | | Met |
| `venue-peak.yaml`, contended | 0.35 | 7.0, 43 | 153 | | Met |
| `venue-peak.yaml`, at `cc73359` | 0.5 | 6.8, 38 | 210 | | Met |
| `storage-kill.yaml`, contended | 0.5 | 11, 119 | 298 | | Met |
| `broker-kill.yaml`, contended | 0.5 | 17, 151 | 1,105; 231 in the 1 s windows | | Met |
| `zone-cut.yaml`, contended | 0.5 | 8.6, 87 | 873 | 1,612 | Met |
| `zone-cut.yaml`, at `9a491de` | 0.35 | 4.2, 26 | 358 | 1,588 | Met |
| `heal-flapping.yaml`, two runs | 1 | 5.9, 39 and 6.6, 31 | 303 and 288 | 1,606 and 1,587 | Met |
| `object-store-outage.yaml`, contended | 1 | 8.1, 102 | 209 | | Met |
| `smoke.yaml` | 1 | 2.4, 9.5 | 104 | | Met |

A starved machine breaks these limits. When its virtual CPUs waited for 642 s in total, `heal-flapping.yaml` had 140 changes of
owner and stalled for 1.7 s, with timeouts that did not yet adapt. The contended runs of `storage-kill.yaml` and `broker-kill.yaml` had one and two false suspicions.

One machine does not carry the full rate of `venue-peak.yaml`, even on emulated storage, which is not durable: a contended run of
12 s rejected 1.1 million orders. [journal/separate-machines.md](separate-machines.md) has runs on many machines.

## Separate machines

On virtual machines 3 to 9 ms apart, eight groups carried up to 1.74 million records/s over equal streams. **Venue peak did not
hold**, and no run met the latency targets.

Each server had its own machine: 3 cores for a broker, and 2 for a target or controller. A [group](../docs/controller.md#balancing) is six
servers. Traffic passes user-space tunnels on those cores, and one TCP connection carries about 60 MB/s. The hosts are shared:
processor speed varies up to twofold, and a few machines lost over a core to other tenants. The runs use
[these commands](../docs/separate-machines.md), without TLS, at `47700fd` and shortly before. The floor is one round trip plus one synced write
during the whole run. An order from a follower's zone needs 2.5 round trips here, because machines in one zone are no closer.

### Scaling

Each group has six equal streams with venue peak's clients and bursts. The rate rises by 40,000 records/s per group every 10 s. The
figure is the highest step that rejected under 1% of its orders.

```mermaid
xychart-beta
    title "Highest rate with under 1% rejected, best run"
    x-axis "Brokers and targets" [6, 12, 24, 48]
    y-axis "Million records/s" 0 --> 2
    bar [0.30, 0.60, 0.88, 1.74]
```

| Groups | Records/s | Growth | Ack p50, p99, ms | Floor p50, p99, ms | A second run |
|---|---|---|---|---|---|
| 1 | 300,000, the last step | | 26, 98 | 4.6, 15 | |
| 2 | 599,000 | At most 2.0 | 52, 251 | 6.2, 18 | Under 360,000, with a starved broker; it failed the check |
| 4 | 880,000 | 1.47 | 30, 157 | 6.0, 19 | 874,000 |
| 8 | 1,745,000 | 1.98 | 36, 393 | 7.6, 22 | 1,432,000 |

The target of 1.7 for each doubling is missed from two groups to four. With 16 groups, 1.5 million records/s rejected about 3% beside
a starved broker, and no higher rate has a checked result. The target of 15 million is missed.

The bottleneck is the machines' packet processing. With eight groups near their limit, a broker's machine handled 30,000 packets a
second and used 2.1 of its 3 cores. The tunnel's one thread took 0.5 and the broker's event loop 0.3, and the kernel most of the rest. A target's
loop used 0.2, and it received 44 MB/s. Every stream is as slow as its slowest broker, and a larger cluster more often has a starved one.

### Venue peak

The hottest stream needs 80 MB/s on one connection at the full rate. These runs have four or five groups.

| Rate factor | Duration | Rejected | Ack p50, p99, ms | Floor p50, p99, ms | Longest stall, s |
|---|---|---|---|---|---|
| 0.4, without the object store | 4 minutes | 0.05% | 20, 98 | 5.4, 19 | 1.1 |
| 0.5 | 9 s | 0 | 28, 99 | 9.3, 25 | 0.2 |
| 0.5, with one broker's machine starved | 10 minutes | 4.4% | 26, infinite | 5.8, 18 | 5.8 |
| 0.6 | 9 s | 0.16% | 39, 156 | 9.3, 25 | 0.3 |
| 0.7 | 9 s | 1.6% | 60, infinite | 9.3, 25 | 1.8 |

### Faults

Venue peak at 0.4 unless noted, one run each. No run lost or duplicated an acknowledged order. Injecting a cut takes 1 to 2 s.

| Fault | Longest stall, s | Afterwards | Floor p50, p99, ms |
|---|---|---|---|
| Zones a, b and c cut in turn, 60 s each | 0.66, 0.75, 0.71 | Stalls of up to 2.1, 0.5 and 2.6 s in the 20 s after the heal | 7.9, 29 |
| A target's machine destroyed and replaced, in the same run | 0.62 | | |
| A broker's machine destroyed, in the same run | 3.1 | The run failed the check: two readers of the two hottest streams were still behind 60 s after it | |
| Every server stops, and targets and controllers lose power | 26, for an outage of 13 s | First commits 3 s after the restart, and the full rate after about 20 s | 3.6, 19 |
| The object store hangs for 5 minutes; 1 GiB of WAL, about 30 s | 1.1 | Stalls of up to 3.1 s, and 2% rejected, during the drain | 5.4, 19 |
| A zone cut, with 16 groups and 1.5 million records/s | 2.9, as before the cut | Two changes of owner after the heal. The run failed the check: two readers were still behind 60 s after it | 5.8, 19 |

The outage spilled 7.2 to 9.4 GiB on each target. After 4 minutes of drain under load, three groups had 10 to 51% left. The
hottest stream's backlog grew instead, in a version without read-ahead.

One run has read-ahead, shortly before `f69c10f`: two groups, a hottest stream of 35 MB/s, and 248,000 records/s in all. Its history
passed the safety checks. The floor was 4.5 and 20 ms, and the longest stall without a fault 0.7 s.

| Fault | Longest stall, s | Afterwards |
|---|---|---|
| The object store hangs for 16 s | 0.32 | The hottest stream's backlog drained within 29 s under load, at 55 MB/s, with stalls of up to 0.36 s |
| A follower's zone of the hottest stream is cut for 15 s | 0.35 | A stall of 0.27 s at the heal |
| The machine of that stream's owner is destroyed, 4.6 s before the end | Infinite | Every zone had acknowledgements after 0.8 s. But the new owner was overloaded, and rejected orders until the end |

### 2,000 streams

Four groups, 24,000 producers and 48,000 orders/s, at `f69c10f`. Zone a is cut for 16 s, and 14 s after its heal, zone b for 8 s.
Both runs passed the safety checks, and **only the first met the target of 1 s**.

| Run | Takeovers at each cut | Stall at each cut, s | Stall at each heal, s | Floor p50, p99, ms | Most steal time of a broker, cores |
|---|---|---|---|---|---|
| 1 | 747, 762 | 0.80, 0.79 | 0.63, 0.56 | 4.0, 13 | 0.34 |
| 2 | 795, 1,492 | 1.20, 1.33 | 0.92, 1.27 | 4.9, 12 | 0.86 |

Between the faults, stalls reached 0.2 to 0.4 s. The slowest broker sets the stall at a cut. A stall also includes the wait for a
producer's next order after a rejected one. Each producer here sends two orders a second, so a failover beyond the write timeout of 1.5 s can
appear as a stall of about 6 s.

## Other loads

Single runs between `ba9d6d4` and `cc73359`. Ack latencies are p50 and p99 in ms.

| Load | orderbus | Aeron Cluster | Floor beside orderbus |
|---|---|---|---|
| 4 skewed streams, 100,000 orders/s of 64 to 4,096 bytes, bursts of 6 times, zones 0.3 ms apart; contended | 3.1, 9.2 | 4.4, 10.2 | 2.1, 5.4 |
| 40,000 orders/s of 500 bytes, 14 readers, zones 2 to 3 ms apart | 3.6, 9.5 | 7.2, 11.9 | 3.7, 5.3 |
| An almost idle stream, 5 orders/s | 4.9, 7.1 | 5.2, 6.9 | 2.2, 2.9 |
| The hot stream at 0.2 for 30 minutes, beside builds: no change of owner, longest stall 38 ms | 2.0, 8.7 | | 2.0, 5.6 |

## Cold replay

```sh
./orderbus workload run workloads/cold-replay.yaml --report replay.json
```

In one contended run shortly before `e58c3c2`, two readers in turn replayed the hot stream from the object store, through its owner, at 1.3 and 1.5 million
records/s. Ack p99 was 14.2 ms before the first replay and 12.9 ms during it, and 10.0 and 12.0 ms for the second. The targets of 2 million
and 10% are missed. [journal/catch-up-reads.md](catch-up-reads.md) has the roofline.
