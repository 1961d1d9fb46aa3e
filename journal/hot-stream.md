# One stream on five cores

**Problem.** `hot-steps.yaml` must keep a p99 of 10 ms up to step 4 with TLS, and up to step 8 without. With [socket threads](socket-thread.md), it passed step 2 with TLS, and had not run without.

## Method

The prototype is the commit "Record the prototype of the hot stream's runs", whose patch applies to 1573fadb. It has run-time switches, moves threads between cores, and traces each 128th order.
One run goes through the variants for 3.5 or 4 s each, on an idle virtual machine with 32 threads, emulated syncs and at most 0.5 cores of steal time.
**Each cell is one phase.** One unchanged variant had a p99 of 12.5, 15.3 and 17.3 ms in one run, and another had 10.2 and 19.7, so only large differences count. The runs skipped the final read.

The rig gives each zone's servers 5 cores: one for the broker, one for the target, and three that they share with the controller. Aeron Cluster's node gets the same 5. That layout is unchanged.

## Where a slow order waited

These are the means of the slowest 1.5% at step 4 with TLS, in ms. The p99 was 17.3.

| Client | To the broker | Follower to owner | Ordering | Owner to target | WAL | `Synced` to `Acks` | To the client |
|---|---|---|---|---|---|---|---|
| 0.3 | 0.6 | 4.2 | 0.7 | 6.4 | 1.9 | 3.8 | 0.4 |

The owner's zone had nine busy threads on its 5 cores. They used 3.2 cores and waited 1.7, and a burst triples their work. The owner's profile was flat: no copy took over 4% of its loop.

## Variants

Cells are ack p50 and p99 in ms. *Pinned* gives each loop and socket thread a core, and the uploads and the controller those that remain. The second run has shared entries, and a forwarding timeout of 100 ms.

| Step 4 with TLS | Socket threads of a broker, a target | First run | Second run |
|---|---|---|---|
| Unchanged | 2, 2 | 7.7, 17.3; 7.2, 15.3; 6.3, 12.5 | |
| Shared entries | 2, 2 | 7.9, 19.1 | |
| A forwarding timeout of 100 ms | 2, 2 | 7.1, 15.0 | |
| No forwarding | 2, 2 | 6.4, 17.2 | |
| Read limits 8 times as high | 2, 2 | 7.6, 18.3 | |
| The loops alone; the same, pinned | 0, 0 | | 7.5, 13.6; 6.9, 12.2 |
| Pinned | 1, 1 or 2 | 5.1, 11.4 | 4.9, 11.8 |
| **Pinned, and all of them poll** | 1, 1 | | **4.4, 9.1** |
| Pinned, with the uploads on the core of the target's socket thread | 2, 1 | | 11.5, 31.6 |
| No forwarding, pinned; the same, and all poll | 2, 1 | | 4.7, 10.2; 4.7, 9.2 |
| That without shared entries | 2, 1 | | 6.5, 14.5 |
| No forwarding, pinned, and no shortest period | 2, 1 | | 7.8, 24.3 |
| No forwarding, and uploads in `SCHED_IDLE`; the same, pinned | 2, 1 | | 9.9, 31.6; 6.1, 13.7 |

| Without TLS | Socket threads | Step 4 | 6 | 8 |
|---|---|---|---|---|
| Unchanged | 2, 2 | 4.7, 11.1 | 7.9, 19.6 | 9.4, 23.1 |
| **The loops alone** | 0, 0 | 3.4, 9.4 | **4.9, 9.8** | 6.2, 15.6 |
| The same, pinned | 0, 0 | | 4.6, 9.6 | 6.2, 15.1 |
| That, and the loop's own sockets take shared entries | 0, 0 | | | 8.2, 30.7 |
| Pinned, and all poll | 1, 1 | | | 6.1, 16.0 |
| The same, without forwarding | 2, 0 | | | 4.8, 10.1 |

Two socket threads without forwarding were as good with TLS, and the best without. But the uploads then got 0.35 cores where they need 0.45 and 0.6, and at step 8 the read p99 was 73 ms. That cannot last, so it was not kept.

## What was kept

| Change | Evidence |
|---|---|
| Three fewer socket threads than cores. On assigned cores they are pinned, and then poll. | The bold row with TLS. A broker's threads take the cores from the second up, and a target's from the last down, so the two need no agreement. |
| A byte without TLS counts a sixth, so step 8 stays on the loop. | The bold row without TLS. I had assumed that a thread which helps with TLS also helps without. |
| An entry of 32 KiB or more has a read-only buffer, which socket threads and uploads retain. | 14.5 against 9.2 ms in one pair, and nothing in the other, where threads waited for cores. So its own gain is not shown. |
| The forwarding timeout grows with the rate above 100 MB/s. | On a busy machine, the owner sent 1.2 copies of each entry at step 2 and 2.1 at step 4, because each burst ended the forwarding. Its own gain in p99 is within the noise. |
| Objects of up to 12 MiB for a stream with over 8 unfinished uploads. | 16 uploads of 4 MiB carry about 370 MB/s at the rig's latency. In the simulation at step 8, the owner read half of the stream back from the targets, and now reads nothing. A prototype allowed 40 uploads instead, but a proof of [offloaded gaps](bugs/older-metadata-truncates-at-gap.md) counts on 16. |

## What did not help

- **More cores for the owner's zone,** at the cost of the others. With 12 or 14 cores there, the slowest orders' way to the target took 0.8 to 2.3 ms instead of 6.4. But another zone's server then had one or two cores, and the p99 was 14 to 26 ms.
  With all 27 cores shared, it was 12 ms at step 4, and 18 at step 8 without TLS.
- **The collector.** Each start of a marking or relocation costs a broker's loop one iteration of 1 to 3 ms. That happened once in 4 s at step 1.5, which is too rare for the p99.

## Pinning that backs off

A later trace found no thread pinned in a run at step 4, whose ack p50 was then 8.1 ms with socket threads and 6.5 without. One sample of 0.1 s in which a thread waited released it, for an interval that doubled.
An upload or a compilation suffices for that, because a server does not know the cores of its neighbor's socket threads. A released socket thread then also runs on the loops' cores. That run changed variants every second, and had other processes beside it.

One run on a slower, idle machine compared the rules, for 3 s at a time, at 0.5 cores of steal time. The prototype is that of [the collector's cycles](collector-cycles.md#method). Cells are ack p50 and p99 in ms.

| With TLS | Step 3, one phase | Step 4, three phases |
|---|---|---|
| Unchanged | 4.1, 7.7 | 6.1, 14.4 |
| A released socket thread stays off the loop's core, and the loop stays pinned | 4.2, 14.0 | 5.6, 14.9 |
| **No thread is released** | 4.0, 7.1 | 5.3, 11.5 |
| That, and the background threads avoid the neighbor's socket thread | 3.9, 6.9 | 5.5, 11.8 |
| Only the loops are pinned | 4.3, 9.6 | 6.7, 26.6 |
| No socket threads | 5.6, 10.9 | 7.2, 47.9 |

Two servers with the same cores need the release. Their collision shows in the first sample, so that one still releases a thread, and later it takes ten in a row. That rule itself was not in this run.
Step 4 still misses 10 ms on that machine: near p99, an entry takes 3.7 ms to the second target, and 2.8 ms from its notice to the acknowledgement, while the zone's 5 cores run four pinned threads and the uploads.

With that rule, one whole run of `hot-steps.yaml` with TLS on the faster machine passed step 5, at 0.13 cores of steal time and with a checked history. Its ack p99 was 3.5, 8.1, 7.4, 7.4, 8.5, 11.0 and 16.4 ms at steps 1 to 6 and 8.
A sample in each second found no released thread. The previous rule did not run beside it, so **the rule's own gain is not shown.**

## What is left

Step 8 without TLS needs about 3 cores in the owner's zone, of which the uploads take 0.85, and three times that in a burst. On 5 cores, the slowest orders wait 9 ms for the owner's saturated loop.
The variant without forwarding suggests that 6 or 7 cores would reach 10 ms. About half of the uploads' time is the SHA-256 and the socket's copy, and an https endpoint needs no hash.
