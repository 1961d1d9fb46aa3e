# Where venue peak's tail comes from

**Problem.** With TLS, venue peak had an ack p99 of 35 to 60 ms. Without it, half of the seconds had an episode of 15 to 35 ms that nothing explained.

All runs are `venue-peak.yaml` with TLS and emulated syncs, on a virtual machine with 32 AMD EPYC threads. **Its speed varies by about 30% at no steal
time,** probably with the load on the host's sibling threads: one build had a p99 of 8.5 and of 22.6 ms within four minutes (steal 0.2 and 1.8), and the same placement had 6.8 and
11.9 ms (0.0 and 0.2). So every single run here is a hint.

## The trace

A prototype (`85d20e4`, removed in `d6c06bc`) ended each socket write with its time, and the receiver recorded the age once it had handled that write. Figures are
p50 and p99 in ms, over a role's processes, at 1.0 cores of steal time. Hops are weighted by bytes, and iterations by their duration.

| Stage | p50 | p99 |
|---|---|---|
| Client to broker | 0.1–0.2 | 1.2–2.9 |
| Follower to owner, across zones | 0.6–0.8 | 2.1–4.2 |
| Owner to target, mostly across zones | 0.4–0.7 | 2.5–3.3 |
| Target to broker, mostly relays | 0.2–0.3 | 1.5–3.5 |
| Broker to client | 0.2 | 1.5–1.6 |
| An iteration of a client | 0.1 | 1.1–1.5 |
| Of a broker | 0.2–0.3 | 2.1–6.9 |
| Of a target | 0.1–0.2 | 3.1–6.6 |

No one hop is the tail. It has these causes:

1. **Targets were preempted in the middle of an iteration,** and then waited for a timer tick. They shared three cores with the uploads, the compilers and a controller.
2. **The episodes are a broker's real work.** A watchdog (`7663875`) took the stack of each iteration over 3 ms. About half were in socket writes and encryption, and the rest
   were spread over the append path. A burst meets a loop whose cost for each byte is already about half a core, so the backlog drains slowly.
3. **Deoptimization and the collector are minor.** A broker deoptimized about 50 methods in the first 5 s of traffic, and under one a second later. From then on, 12 servers had 8 safepoints
   over 2 ms in 19 s, the longest of 6 ms. I had suspected both.
4. **Balancing.** About eight moves in the seconds after an open each gave a p99 of 20 to 80 ms; see [ownership.md](ownership.md).

`SCHED_IDLE` spinners that keep the cores awake removed the steal time, and raised p99 from 11.6 to 29 ms.

## The cost of TLS

| Change | Evidence |
|---|---|
| One buffer and one system call for each flush (`0dda2b9`). `SslHandler` allocated for each 16 KiB, and stopped at the channel's high watermark of 64 KiB. | p99 10.9 before and 9.2 after, both at 0.1 cores of steal. |
| All sockets of a loop share four buffers (`9af600c`). Netty's thread cache is a FIFO, so each decrypted record went to memory that had left the CPU cache. | In profiles at 1.7 times the peak, decryption with its allocation fell from 18.6% to 12.2% of the loop, and joining split frames from 4.4% to 2.4%. |
| A connection writes at 60 KiB, not only at the end of the iteration (the same commit). | The table below. |

## Placement

One run cycled through the variants for 2 s each, four times, at no steal time. A figure is the median over a variant's quarter seconds.

| Variant | Ack p50, p99, ms | Output p99, ms |
|---|---|---|
| Each broker has a core; targets share three with the background | 3.9, 7.2 | 11.4 |
| The rig also gives each target a core. **This is no gain of the product.** | 3.8, 6.8 | 12.0 |
| The loops and WAL writers are pinned to those cores | 3.6, 6.8 | 10.5 |
| **The same, and writes at 60 KiB** | 3.6, 6.3 | 10.2 |
| The same, and the clients share a fourth core with the background | 3.6, 6.7 | 10.2 |
| As the fourth row, and short time slices in the clients | 3.6, 6.4 | 10.4 |

Three earlier runs of this kind showed gains of 4 ms, and were wrong or useless: the script assumed contiguous core numbers, and its baseline let uploads use the brokers' cores.
In one with correct numbers, a broker period of 400 µs cost 0.4 ms at the median and gained nothing, and neither did a polling target.

**Pinning is a default** (`6ee06e8`), but only where an operator has assigned 3 cores to the process. It first applied up to 8. But `availableProcessors` counts the calling thread's cores, so a pinned loop
stopped polling, and the hot stream's p50 was 2.9 to 3.1 ms in most runs, against 2.3 in one with polling. Two servers with the same set would choose the same core, so a loop is pinned only
under load, and is released, for a doubling time, when it waits for half as long as it runs.

## The floor was inflated

The floor's probes shared two cores with the rig's object store, and waited for its time slices. That made the floor's p99 look like 8.1 ms where it is 2.4 ms
(`hot-stream.yaml` at 4, emulated), and only beside orderbus, since no peer uploads. **So earlier entries overstate the floor's p99, and understate the distance to it.** The store now runs in `SCHED_IDLE`. At
venue peak the probe's p99 is still about 5 ms; the runner's other threads are the next suspect.

## The figures before these changes

At `a272ec4`, on the earlier rig and without TLS, venue peak had an ack p99 of 8.9 ms (8.2 to 11.6) and a p99.99 of 51 ms (33 to 56), against 26.8 and 100 ms for 0.1.0. One run with TLS had a p99 of 60 ms, and its readers were up to 7 s behind.
`docs/performance.md` at `3dceff3` has the rest.

## On another machine, with earlier balancing

Single runs at `92ddce1`, emulated, with 62 GB of memory, so the rig shrank the WAL. None rejected an order or changed an owner after its warm-up. Both the machine and the commit differ from
those of [the manual's figures](../docs/performance.md), so these show no gain by themselves.

| Workload | Ack p50, p99, p99.99, ms | Steal | Limits |
|---|---|---|---|
| `venue-peak.yaml` | 3.4, 6.2, 19 | 0.1 | Met |
| The same | 3.4, 6.7, 17 | 0.1 | Met |
| With TLS | 4.1, 9.1, 29 | 0.6 | Met |
| With TLS, for 30 s | 4.0, 9.4, 22 | 0.3 | Missed, although the totals are within them |
| `market-open.yaml` | 3.6, 7.6, 37 | 0.1 | The same |
