# 20,000 streams

## Problem

The research measured release 0.3.0. Every broker had a `BrokerStream` for every stream of the cluster, and visited all of them every 25 ms: an idle loop took 0.45 cores at 4,096 streams.
`TailCache.evictExcess` was 31% of the samples of an owner with 50 MB/s among 8,192 streams. Every controller sent every changed stream whole to every node, which is 300 MB/s at 300 nodes by calculation.

All real runs below had two groups on one machine with a load average of 60 to 85, no TLS, no warm-up, tmpfs, and an in-memory S3 server with 20 ms. So their latencies mean nothing.

## Ticks

| Option | Result |
|---|---|
| One timer of the event loop for each wait | Not built. About 25 classes poll, and most of their conditions are no deadlines. |
| An `isIdle` method for each class | Not built. It repeats each condition of `update`, and the copies would drift apart. |
| Each `update` requests its next tick where it waits, and `hasElapsed` sets a deadline | Built. Most classes changed by one or two lines. |

The risk is a forgotten request. So the simulation runs the other streams' ticks three times a second, and fails at the first message, task or timer that one starts. More often would hide a stale timestamp, which a tick refreshes.
In the first run of all simulation tests it found one omission: the end of a session timer changes the targets' reserve. Two timestamps had relied on a tick every 25 ms, a member's progress and the start of the checkpoint interval.

The periodic audit sent three fences for each idle stream every 10 s. A probe already carries the target's count of corruptions, so an audit without a closed segment now runs only if that is not 0.

| Real run | Broker loops, cores |
|---|---|
| 6 idle streams | 0.05 to 0.06 |
| 20,000 idle streams | 0.06 to 0.08 |

## Quiet streams

With one record a second on each of 20,000 streams, offload was the whole load.

| Real run | Requests to the store a second | Broker loops, cores | All six brokers, cores |
|---|---|---|---|
| An object of each stream every 5 s | 11,000 to 12,000 | 0.68 to 0.85 | 12 |
| In turn, one queue; only markers of starts ran | 220 | 0.33 to 0.42 | 3.9 to 4.5 |
| In turn, with a second queue for starts; first objects | 2,700 | 0.48 to 0.51 | 9.7, with busy compilers |

One queue was a mistake: the starts of 20,000 new streams stood before every record for 83 s. A stream's first object costs about twelve requests, because it also proves the descriptor.

The price is that a restore lacks up to 85 s of a quiet stream, and that its entries pin WAL files, which then spill. Objects that hold many streams would avoid both. They need a new format for objects, restore and verification, and were not built. [Bundles](tail-bundles.md) have since removed the first.

## A zone's loss

The first two real runs collapsed: single iterations outlasted the failure timeout, the new owners lost their streams, and 20,000 streams had 60,000 epochs after 16 s.
The machine was too busy to separate causes, so I ran one group with 10,000 streams in the simulation, with each task's real CPU time as simulated time.

| Version | Result |
|---|---|
| Slices of metadata and ticks | Collapse. A third of the time went to scans of the active streams for each heartbeat, and producers repeated 50,000 closes a second. A client's request also applied its stream's pending metadata at once, which defeated the slices. |
| Lists kept by events, paced retries, no such shortcut | The 3,334 takeovers completed within 1 s, with iterations of at most 32 ms. |

The second version still showed iterations of 370 ms afterwards. Those were the simulated object store's listings, which scanned all keys and were charged to the broker.
Without that error, one run rejected no write, stalled for at most 1.02 s, and took each stream over once. After the heal, the rolls took 10 s, with a p99 of 30 to 106 ms. Ticks were about 40% of a broker's time under this load.

A model that attacked the change found two faults by reading. Retries reserved their permits, so requests that timed out left a debt that grew without bound; a retry without a permit now waits a fixed 500 ms.
And a stream that an update made unneeded could keep an older pending change. The run above had the reservations.

Rolls are still charged 1 MiB each. Their backlog ends within 10 s anyway, and a stream commits meanwhile, so a lower charge would only take time from the takeovers.

## Metadata

| Option | Bytes from each controller, 300 nodes and 4,000 watermarks a second |
|---|---|
| Whole streams from the zone's controller | 100 MB/s, by calculation |
| Deltas of 28 bytes; targets get only their own | 5.8 MB/s in `ControllerScaleTest` |
| Brokers get only their own too | About 0.3 MB/s, by calculation. Not built. |

A broker answers admin reads from its copy, and checks the bucket for the latest object of any stream. With a partial copy, both would need a second version for "complete up to", and each round of confirmations would fetch the rest anyway.
A target that skips a watermark holds an earlier committed state of that stream, which was always possible. It still gets every version, so rollback detection is unchanged.

## The limit

Release 0.3.0 refuses a creation at 4,096 streams while it replays the log. So the limit rises only with the feature level. A refused creation must stay refused when a delayed copy arrives, so the state records the version of the finalization.

## What remained after that

- **`instruments.yaml` fails.** One run on a quiet host, with TLS, opened all 240,000 producers, and collapsed before the cut: 657 orders committed, and 19.2 million were rejected.
  The six brokers spent 4.1 cores in the collector, and the clients' loops were saturated. I suspect that the live heap exceeds `SoftMaxHeapSize` of 512 MiB, and did not measure it.
  That run had the slices, but not the clients' idle ticks and pushed routes. No real run has repeated the zone's loss with the final code.
- **The controllers still miss 1 s and 20 ms** with 300 emulated nodes. The snapshot and a starting node's check have left the loop, but were not the cause. The profile is flat, and heartbeats alone take half a core.

  | One run each, at a load average of about 80 | Time, s | Longest iteration, ms |
  |---|---|---|
  | A follower's zone | 1.63 | 50 |
  | The same with the C2 compiler | 1.25 | 42 |
  | The leader's zone | 1.92 | 41 |

- A cluster still had 32,768 deletions in its life; see [stream-lifetime.md](stream-lifetime.md).
- An iteration reads 256 KiB from each client, which can be thousands of requests. Nothing bounds their number.

## 240,000 producers

This followed the list above. Each row is one shortened run of `instruments.yaml` with TLS. All but the last had a profiler, and a host that also ran other work.

| Build | Rate | Result |
|---|---|---|
| A soft heap limit that follows the live objects, and dormant producers | 1 | Collapse 3 s into the traffic, when a broker missed its heartbeats. |
| Also the limits below | 0.5 | 73% of the orders committed, and every order had an outcome. The host had 75 cores of run-queue wait, and the generator's own delay had a p99 of 1.7 s. |
| Also the cache's fix, with a zone's cut | 0.25 | 40% committed, at 83 cores of run-queue wait. A watchdog thread found iterations of 110 to 440 ms of CPU time, mostly in backlogs from the targets. Brokers were declared down three times before the cut. |
| Also the 15 ms limit, on an otherwise idle host with 0.68 cores of steal time, without a profiler | 0.5 | Before the cut, 190,000 to 194,000 orders/s committed, which is all of them, at a p50 of 12 to 18 ms and a p99 of 38 to 253. No healthy broker was declared down. In the cut, 113,000 of the 128,000 from the other zones committed, at a p50 of 70 to 86. The rate had not risen 9 s after the heal, and the final read timed out after 25 s. |

The suspicion about the heap was right: a broker had 430 MiB of live objects before the traffic, under a soft limit of 512. A larger fixed limit would cost every small cluster resident memory, or page faults in its first peak.
With the new limit, a broker's collector took 0.2 cores at half the rate, instead of 0.7.

The collapse sustained itself by work that nothing bounded:

| Share of the samples in the collapse | Cause | Change |
|---|---|---|
| Broker: 24% in lookups | Each ranked all brokers again, and each change of a producer's broker caused one. | The streams of an owner share a ranking. |
| Broker: 21% in new sessions | Each waiting producer added all six brokers, and restarted those sessions every second. Brokers of the other group then copied its stream. | Permits for sessions that are not urgent |
| Broker: 87% in one phase of the iteration | A read of 256 KiB holds 6,000 such messages, for each of 24 clients. | 128 in an iteration |
| Client: 41 to 52% in ticks | 80,000 idle ticks a second in each process, and a copy of the set of active producers after each change. | Queues, and budgets for active and dormant producers: 22% |
| Client: 22% in timers of requests | Thousands of closes timed out in the brokers' queues, and were repeated on every broker. | A window of 256 requests for each link |

I first gave that window to all requests. 4,000 opens on disks of 450 ms then missed their deadline, because the window also counts the wait for a barrier. It now covers only the requests that the client makes by itself.

The second run found a bug. The tail cache evicted in steps of 128 KiB, while each of 10,000 streams has a part of 13 KiB. So a step took a small stream's newest entry, which the third target still lacked.
That marked the target unhealthy, and rolled thousands of streams. A step is now at most an eighth of the stream.

The third run led to the limit of 15 ms on one connection's read, and to the limit on followers' control messages.

In the last run the brokers' loops used 0.93 cores, and each zone's clients waited for 4.6 cores beside their 3. I did not find out which of the two delays the heal. The cut and the heal opened about 29,000 segments.

What is left is flat, and mostly cache misses: `Synced` notices and their commits are 21% of a broker's loop, ticks 8%, and relayed entries 6%. With 512 busy streams and a period of 1 ms, the loop benchmark gave the busiest
broker 3.7 µs for each record of the cluster, or 2.7 cores, on a contended host. So a loop can carry that mix only with iterations of several milliseconds. One entry for the batches of many streams would remove that cost, and was not built.
