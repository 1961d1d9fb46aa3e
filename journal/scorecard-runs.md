# Development runs of the scorecard

**Problem.** Eight mechanisms changed the append path at once, and only an idle machine can time them. These runs guided that work. [The manual](../docs/performance.md) has the result.

All have TLS unless noted, and emulated syncs, on a virtual machine with 32 threads. Each is one run, and so a hint: one build's p99 at venue peak ranged from 13 to 19 ms. Times are in ms.
Every history check that completed found no violation. The rig changed between the tables, so compare only within a pair.

## The start: b8e272fe and Aeron Cluster on `hot-steps.yaml`

| System | Steal | Ack p50, p99 at step 1 | At 2 | At 3 | At 4 | At 5 | At 6 | At 8 |
|---|---|---|---|---|---|---|---|---|
| orderbus, TLS | 0.41 | 3.2, 11.6 | 4.2, 12.0 | 8.7, 19.6 | 219, 437 | Rejects | Rejects | Rejects |
| orderbus, no TLS; its final read was cut off | 0.01 | 2.3, 3.4 | 2.6, 5.1 | 2.8, 6.2 | 3.6, 9.4 | 4.7, 10.2 | 5.6, 25.7 | Rejects |
| Aeron Cluster, synced, no TLS | 2.19 | 3.2, 5.4 | 3.5, 7.3 | 3.7, 8.5 | 4.0, 8.5 | 4.4, 11.2 | 12.0, 34.1 | 68, 136 |

TLS on the owner's loop halved the rate that one stream sustains. Without TLS, both systems pass step 4, and Aeron did so on a contended host.

## Pairs

| Workload | Build | Steal | Rejected | Ack p50, p99 | Read p99 |
|---|---|---|---|---|---|
| Venue peak, 25 s | b8e272fe | 0.06 | 0 | 6.5, 19.2 | 17.0 |
| | With a prototype of forwarding by the local target | 0.02 | 0 | 5.5, 13.7 | 14.1 |
| Twice the peak, 15 s | d6c2791e without forwarding | 0.01 | 156,927 | 17.2, 440 | 934 |
| | With it | 0.05 | 10,940 | 19.7, 145 | 11,543 |
| Twice the peak, 15 s | 7d76b69f | 0.20 | 68,538 | 27.3, 262 | 11,461 |
| | With the relay of batch headers | 0.01 | 0 | 18.2, 93 | 7,864 |
| A broker's loss, 18 s | 7d76b69f | 0.01 | 0 | 6.0, 61.5 | 85 |
| | With the relay of batch headers | 0.02 | 0 | 6.7, 42.2 | 95 |
| 512 busy streams, 15 s | 31aee493 | 0.01 | 0 | 20.8, 134 | 134 |
| | 2ac7b372, with fewer frames | 0.01 | 0 | 11.6, 73.7 | 71 |

In the last pair, the generator's own delay had a p99 of 114 and 54 ms, so it times the clients and not the servers.

## Single runs

| Workload | Build | Steal | Result |
|---|---|---|---|
| `peak-broker-loss` | b8e272fe | 0.45 | No rejection. Ack p99 81, and a stall of 195. |
| `peak-zone-loss` | b8e272fe with counters | 0.07 | Only the isolated zone's orders were rejected. The windows' p99 was 28, 14 and 23. |
| `peak-overload` | daa43412 | 2.2 | 1.98 million orders/s committed in the overload, and none unknown. Afterwards ack p99 72, and read p99 10,887. |
| `double-peak` | b445daae | 0.21 | No rejection. Ack p50 11.5 and p99 51, but read p99 11,395. With "Keep a busy client's readers at the tail", read p99 was 323. |
| `instruments` | A build shortly before e45384bf | 0.35 | **Collapse before the fault:** 657 of 19 million orders committed. The brokers' collectors used 4.1 cores, and the clients' loops waited for 18. |

## Lost runs

Five runs met 7 to 14 cores of steal time, and show only that: three of venue peak, which rejected 0.7 to 13 million orders, `peak-maintenance` and `peak-overload`. They include old and new builds, so neither tolerates such a host.
Three seconds of full load before a run detect some of these hosts, but contention also begins during a run.

## The scorecard before these changes

These tables compare 0.3.0 with earlier builds of 0.4.0, on an earlier rig.

### Venue peak

`venue-peak.yaml` sends 1.5 million records/s to 48 streams for 60 s. The releases ran in alternation, and 0.4.0 is commit `b174aef8`.

| Release | Steal, cores | Rejected | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.24 | 0 | 5.5 | 17.9 | 17.6 | 68 | 12.3 |
| 0.4.0 | 4.1 | 0 | 9.3 | 32.4 | 32.0 | 122 | 11.9 |
| 0.4.0 | 9.4 | 1,422,523 | 33.9 | Infinite | Infinite | 1,928 | 10.9 |
| 0.3.0 | 0.01 | 0 | 5.3 | 15.3 | 13.9 | 68 | 13.2 |
| 0.3.0 | 0.55 | 0 | 6.0 | 16.3 | 15.8 | 48 | 13.3 |
| 0.3.0 | 4.6 | 0 | 11.5 | 37.3 | 34.6 | 99 | 13.0 |
| Limit | | 0 | | 10 | 10 | 500 | |

The slowest orders wait for the brokers' event loops, which are computing at the time. [Where the time goes](where-the-time-goes.md) has each phase of an order, and the hardware's limit.

### The loss of a broker at the peak

`peak-broker-loss.yaml` kills the hottest stream's owner, and restarts it 12 s later. The releases ran in alternation, and 0.4.0 is commit `4e7be141`. Each run sends 41 million orders.

| Release | Steal, cores | Rejected | Unknown | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.20 | 0 | 0 | 8.1 | 82 | 87 | 178 | 12.7 |
| 0.4.0 | 0.02 | 21,276 | 0 | 6.8 | 121 | 121 | 794 | 12.1 |
| 0.4.0 | 0.13 | 12,725 | 0 | 7.7 | 122 | 120 | 458 | 12.1 |
| 0.3.0 | 0.09 | 1,122,137 | 247,502 | 15.8 | Infinite | Infinite | Infinite | 14.2 |
| 0.3.0 | 0.12 | 651,182 | 218,761 | 10.9 | Infinite | Infinite | 2,096 | 14.0 |
| 0.3.0 | 0.13 | 839,181 | 252,428 | 22.8 | Infinite | Infinite | 2,187 | 14.3 |

In 0.4.0, the kill itself stalls orders for at most 265 ms, and rejects none. The rejections come 5 to 14 s after the broker's restart.

### Twice the peak, and one hot stream

These are single runs, in which 0.4.0 is a development build shortly before `b174aef8`. `double-peak.yaml` sends 3 million records/s.

| Release | Steal, cores | Rejected | Unknown | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.05 | 90,588 | 0 | 19.8 | 178 | 481 | 1,316 | 13.5 |
| 0.3.0, whose final read timed out | 0.03 | 17,634,706 | 3,922,270 | 366 | Infinite | Infinite | Infinite | 15.5 |

`hot-steps.yaml` sends a multiple of 200,000 orders/s to one stream, and one output for each. Both releases stay under 10 ms only at step 1. Above step 4, release 0.4.0 rejects more orders.

| Release | Steal, cores | Ack p50, p99 at step 1 | At 2 | At 3 | At 4 | Rejected at 5 | At 6 | At 8 |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.11 | 2.8, 5.1 | 4.6, 11.5 | 8.0, 16.3 | 15.0, 67.1 | 800,092 | 1,884,210 | 3,426,090 |
| 0.3.0 | 0.02 | 2.8, 5.0 | 3.5, 10.5 | 13.3, 30.8 | 24.7, 55.4 | 67,142 | 991,632 | 2,404,940 |

## The scorecard of 1573fadb

These were the manual's figures before the next round. Their *baseline* is `b8e272fe`.

### Venue peak

`venue-peak.yaml` sends 1.5 million records/s to 48 streams for 60 s. The builds ran in alternation, and the current one is commit `d0502eed`. One further run is of the later `f839c275`.

| Build | Steal, cores | Rejected | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|
| Current | 0.12 | 0 | 5.4 | 12.9 | 12.7 | 38 | 13.5 |
| Current | 0.03 | 0 | 5.1 | 10.4 | 10.7 | 37 | 13.5 |
| Current | 0.05 | 0 | 5.2 | 10.2 | 10.8 | 32 | 13.4 |
| `f839c275` | 0.09 | 0 | 5.2 | 11.0 | 11.8 | 35 | 13.3 |
| Baseline | 0.03 | 0 | 5.5 | 13.3 | 12.7 | 37 | 12.5 |
| Baseline | 0.01 | 0 | 5.3 | 12.4 | 11.6 | 34 | 12.2 |
| Baseline | 0.04 | 0 | 5.7 | 13.9 | 13.1 | 43 | 12.4 |
| Limit | | 0 | | 10 | 10 | 500 | |

The brokers' loops use 5.9 cores, the targets' loops 4.2, and the client library 4.7. The rig's generator and delay line use 5.5.
[Where the time goes](where-the-time-goes.md) has each phase of an order in the baseline, and the hardware's limit.

### The loss of a broker at the peak

`peak-broker-loss.yaml` kills the hottest stream's owner, and restarts it 12 s later. The current build is commit `be92ea42`, and the baseline ran between its two runs. No run was quiet.

| Build | Steal, cores | Rejected | Ack p50 | Ack p99 | Ack p99 while the broker is down | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|---|
| Current | 1.89 | 0 | 7.5 | 26.2 | 16.1 | 90 | 178 | 13.3 |
| Current | 0.42 | 0 | 5.8 | 16.4 | 14.0 | 26 | 155 | 13.4 |
| Baseline | 0.42 | 3,135 | 9.2 | 107 | 116 | 113 | 348 | 12.4 |

The second run's longest stall came 5 s after the restart.

### Twice the peak, and one hot stream

These are single runs. `double-peak.yaml` sends 3 million records/s, here to commit `f839c275`.

| Steal, cores | Rejected | Unknown | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|
| 0.39 | 0 | 0 | 13.9 | 40 | 323 | 121 | 15.1 |

`hot-steps.yaml` sends a multiple of 200,000 orders/s to one stream, and one output for each. The cells are ack p50 and p99. The current build, commit `b445daae`, stays under 10 ms up to step 2.

| Build | Steal, cores | Step 1 | 2 | 3 | 4 | 5 | 6 | 8 | Rejected |
|---|---|---|---|---|---|---|---|---|---|
| Current | 0.05 | 2.6, 4.3 | 3.6, 7.6 | 5.0, 11.4 | 7.2, 16.1 | 8.7, 22.0 | 11.8, 27.1 | 15.9, 39.2 | 0 |
| Baseline | 0.05 | 3.0, 5.0 | 4.6, 14.3 | 8.0, 16.9 | 16.0, 93.8 | 407, 1,100 | 145, infinite | 160, infinite | 5,647,908 |

Without TLS, [Aeron Cluster](../docs/peers.md) and the baseline both stayed under 10 ms up to step 4, in one run each on an earlier rig.

## The round after 1573fadb

The pairs of venue peak and the runs of `hot-steps` are [below](#the-scorecard-of-040). Their builds also had the change that became `2503aaef`, which does not touch the append path.

The first runs of 1573fadb met a contended host, so they are no baseline. A probe of 2 s before each run had shown under 0.5 cores of steal time.

| Workload | Steal | Result |
|---|---|---|
| `peak-zone-loss` | 8.4 | 4,634 orders rejected after the heal, and a stall of 612 |
| `peak-maintenance` | 5.1 | 6,879 rejected, and a stall of 678 |
| `peak-overload` | 2.0 | 3.4 million rejected in the overload, and none unknown. Afterwards ack p99 52, and read p99 13,410. |
| `hot-steps`, no TLS | 4.2 | Ack p99 of 6.7, 8.8, 14.5, 22, 25, 38 and 65 at the seven steps |

`many-readers` on a development build had an ack p99 of 7.8 and a read p99 of 531, at 0.6 cores of steal time. The readers' process waited for 44 cores, so that figure times the clients.

### The upgrade

At half the peak, on `5ae5d913`, the worst p99 of a time bucket was 31 to 43 ms at the stop of a target, and 85 ms at that of the first controller. At the three brokers' stops it was 40, 82 and 135 ms.
The later brokers hand over to one that has just restarted. That is a suspected cause, and was not tested. The run was cut to 150 s, since all 27 restarts need about 420 s. The whole procedure has run only in the small form.

### What may have become worse

The last runs, of `aee0ee4f`, had no baseline beside them, so these are suspicions from single runs. No cause was looked for.

| Workload | Now | Before |
|---|---|---|
| `double-peak` | Read p99 16,622, at 0.82 cores of steal time | 323 on `f839c275`, at 0.39 |
| `peak-overload` | 111,499 unknown, and ack p99 134 afterwards, on a quiet host | None, and 52, on `1573fadb` at 2.0 |
| `peak-maintenance` | Ack p99 79 and a stall of 274 in the drain, on a quiet host | About 40 and 70 on an earlier development build |

## The scorecard of 0.4.0

These were the manual's figures at that release. Their *baseline* is `1573fadb`.

### Venue peak

`venue-peak.yaml` sends 1.5 million records/s to 48 streams for 60 s. The builds ran in alternation, and the current one is commit `f17313a2`.

| Build | Steal, cores | Rejected | Ack p50 | Ack p99 | Read p99 | Hottest stream's read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|---|
| Current | 0.01 | 0 | 4.7 | 9.0 | 9.7 | 10.6 | 46 | 13.2 |
| Current | 0.11 | 0 | 4.9 | 9.7 | 11.0 | 12.7 | 32 | 13.4 |
| Current | 0.33 | 0 | 5.1 | 10.6 | 12.5 | 15.1 | 38 | 13.3 |
| Baseline | 0.02 | 0 | 5.1 | 10.1 | 10.6 | 11.8 | 35 | 13.5 |
| Baseline | 0.01 | 0 | 5.0 | 9.9 | 10.2 | 11.1 | 37 | 13.4 |
| Baseline | 0.19 | 0 | 5.6 | 11.7 | 12.2 | 13.7 | 34 | 13.4 |
| Limit | | 0 | | 10 | 10 | 10 | 500 | |

In each pair, the current build's ack p99 is 0.2 to 1.1 ms lower, but the ranges overlap. Reads are no faster. The first run met 12 of the file's 13 limits.
[Two passes](two-passes.md) has each phase of an order, and [where the time goes](where-the-time-goes.md) has the hardware's limit.

### Faults and overload at the peak

These are single runs of commit `aee0ee4f`. The baseline did not run beside them.

| Workload | Steal, cores | Rejected | Unknown | Ack p50 | Ack p99 | Read p99 | Longest stall | Server cores |
|---|---|---|---|---|---|---|---|---|
| `peak-broker-loss` | 0.11 | 0 | 0 | 5.5 | 15.0 | 25 | 129 | 13.5 |
| `peak-zone-loss` | 0.16 | 0 | 104,329 | 5.3 | 33 | 47 | 300 | 13.2 |
| `peak-maintenance` | 0.02 | 0 | 0 | 6.2 | 53 | 84 | 293 | 14.6 |
| `double-peak` | 0.82 | 0 | 0 | 14.0 | 40 | **16,622** | 137 | 15.3 |
| `peak-overload` | 0.06 | 3,629,937 | **111,499** | 45 | Infinite | Infinite | 2,469 | 15.3 |

- `peak-broker-loss` kills the hottest stream's owner, and restarts it 12 s later. The ack p99 is 14.9 while it is down, and 12.5 afterwards, with stalls under 40.
- `peak-zone-loss` cuts off that owner's zone for 12 s. The table omits the rejections of the isolated producers. The ack p99 is 10.8 on two zones, and 29 from 2 s after the heal, with a stall of 137.
- `peak-maintenance` makes the object store hang for 10 s, and then restarts a target and an owner gracefully. The ack p99 is 79 while the backlog drains, with a stall of 274.
- `double-peak` sends 3 million records/s. The orders commit, but readers fall 17 s behind.
- `peak-overload` sends four times the peak for 6 s. Rejections are expected then, but unknown outcomes are not. From 2 s after it, the ack p99 is 134, and the read p99 is 12 s.

### One hot stream

`hot-steps.yaml` sends a multiple of 200,000 orders/s to one stream, and one output for each. The cells are ack p50 and p99, in single runs of commit `9c98d473`. No order was rejected.

| | Steal, cores | Step 1 | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|---|---|
| TLS | 0.23 | 2.8, 6.0 | 4.1, 10.0 | 4.1, 9.8 | 5.7, 19.3 | 8.5, 18.2 | 9.9, 30.2 | 17.0, 48.6 |
| No TLS | 0.01 | 2.3, 4.3 | 2.4, 4.2 | 2.7, 6.3 | 2.9, 6.6 | 3.2, 6.6 | 3.7, 9.8 | 4.9, 12.0 |

One pair with TLS ran on another, faster host. There commit `aee0ee4f` held the limit up to step 5, and the baseline up to step 4. The cells are ack p99.

| Build | Steal, cores | Step 1 | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|---|---|
| `aee0ee4f`, partly beside a light test | 0.02 | 4.9 | 6.3 | 7.7 | 7.2 | 7.9 | 12.3 | 13.3 |
| Baseline | 0.08 | 3.5 | 6.5 | 7.5 | 9.6 | 12.9 | 20.2 | 27.0 |

Without TLS, [Aeron Cluster](../docs/peers.md) stayed under 10 ms up to step 4, in one run on an earlier rig and a contended host.

## The readers' lag at twice the peak

**The question.** Which change after `1573fadb` raised the read p99 of `double-peak` from 0.3 s to over 10 s? The suspects were the drain of a slow broker, the tail readers' class and the loop's two passes. No run rejected an order.

| Build, oldest first | Steal | Ack p50, p99 | Read p99 | Output p99 | Moves under load |
|---|---|---|---|---|---|
| `1573fadb` | 0.63 | 15.7, 54 | 310 | 8,864 | 0 |
| `290f972a`, before all suspects | 0.24 | 14.2, 55 | 13,009 | 13,418 | 0 |
| `4cc1dc2c`, with the tail readers' class | 0.03 | 15.4, 51 | 5,308 | 10,346 | 0 |
| `c4cf0598`, before the two passes | 0.70 | 14.9, 43 | 15,565 | 16,089 | 1 |
| `6a5989f0`, just after them | 0.11 | 13.2, 90 | 15,311 | 15,925 | 0 |
| `5a7a8a68` without the drain | 1.49 | 15.8, 72 | 11,092 | 13,861 | 0 |

**None of the suspects caused it.** The outputs of `1573fadb` were already 9 s late, which the scorecard's columns did not show. The lag begins within 3 s of the start, and the worst stream is always the hottest. [The reader's window](reader-window.md) has the cause and the fix.
The five commits from the first row to the second were not separated.

## Contended runs of 0.5.0

A probe of 6 s on 28 cores preceded most groups of runs. One host failed it and was not used, and two passed it and became contended later. No history below had a violation.

| Workload | Build | Steal | Result |
|---|---|---|---|
| `double-peak` | A candidate of the readers' fix | 16.3 | 32 million orders rejected, and 683,122 unknown |
| `double-peak` | `c2bb79c7` | 5.3 | 3.3 million rejected, and none unknown |
| `double-peak` | The same with a candidate of the earlier admission limit | 7.6 | 10.9 million rejected, and none unknown |
| `double-peak` | `5a7a8a68` | 9.9 | 21 million rejected, and none unknown |
| `peak-overload` | That candidate | 10.7 | 14 million rejected, also outside the overload, and none unknown |

## Separate machines

[That entry](separate-machines.md#with-tls-and-forwarding) has the runs of `1573fadb` that the manual used to show.

## One hot stream became slower in 0.5.0

[The manual](../docs/performance.md#one-hot-stream) has the runs. Right after those of 0.4.0 and `717ddb6e`, the same host ran `717ddb6e` without "Keep a thread pinned through short contention", at 0.22 cores of steal time.
Its ack p99 was 4.7, 8.1, 9.1, 25, 23 and 70 at steps 1 to 6. At step 8, it rejected 856,560 orders, and 41,808 were unknown; the history had no violation.
So the pinning rule may explain steps 3 and 5, but not 6 and 8, and it stayed. The producer's larger window and the earlier admission limit are suspects, and neither was timed by itself on this workload.
