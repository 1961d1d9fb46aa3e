# Frames, notices and cache misses

**Problem.** Protocol code was about 45% of a broker's loop and 44% of a client's ([where the time goes](where-the-time-goes.md)). The aim was to halve it, for an acknowledgement p99 under 7 ms
at the venue's peak, and under 10 ms on 512 busy streams.

**Result.** It is not halved. With 512 streams, brokers need about 14% less time, targets 12% and clients 7%. At the venue's peak, clients need 10% less, brokers 0 to 4%, and targets the same.

## Method

All figures are from [`scripts/loop-benchmark`](loop-cost.md) at a period of 1 ms, in nanoseconds for each record. The variants of one table row ran at the same time, pinned to one core.
The machine had a load average of 40 to over 400, and up to 25% of steal time, so only ratios within a run count, to about 3%. Each is a single run unless it says otherwise.
Two traps cost runs:

- Forwarding can start in one process of a pair and not in the other, which moves work from brokers to targets. The targets' allocation shows it. `--warm-up-rounds 900` avoided it.
- async-profiler gave up to 21% of a broker to `Unsafe.getInt`, below callers that were not running. `perf record` with `jcmd Compiler.perfmap`, and a disassembly of the hottest addresses, gave the true picture.

The one profile of a real cluster had 7 cores of steal time and was overloaded. In its large batches, sockets and TLS were 55% of a broker's loop, framing and codec without copies about 3%, and the walk over an entry's batches 2.3%.

## What an entry costs

With 512 streams, a broker handles about 100 entries in each millisecond, mostly of one or two records, and each costs about 20 µs. Three quarters of that are in Java, and the profile is flat:
no address has more than 1.6%, and the hottest ones follow the first load from an object, an array's header or the payload.

| Random read of a cache line on that machine | In 512 KiB | 2 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Each depends on the previous one, ns | 8 | 142 | 168 | 233 |
| Independent, ns | 0.7 | 1.3 | 13 | 13 |

So the shared L3 cache is of no use there, and an entry's cost equals about 75 dependent misses. By my count, its handlers read about 60 objects.

## Changes that stay

| Change | 512 streams | Venue peak |
|---|---|---|
| A producer's writes stay in one queue, from which each transmission encodes its batch. It had three queues, a `BatchWriter` and a `BatchReader`, and one more copy. | Clients 8,807 to 8,226 (−7%) | Clients 3,512 to 3,062 and 3,153; 3,460 to 3,073 (−10 to −13%) |
| Fewer objects in a broker: a producer's row refers to its session, a notice reads one array, and the tail cache counts references by run | Brokers 18,405 to 17,705 (−4%) | Brokers 5,240 to 5,179 (−1%) |
| `Commit` only with each tick, for followers that count all notices. The simulated peak has 0.88 messages between brokers for each record; its bound was 1.3. | Brokers 17,705 to 16,329 (−8%) | With the next row: 5,179 to 5,046 (−3%) |
| `SyncedList`: one message for each link and WAL write, with the target's watchers in arrays. The simulated peak has 6.6 messages from targets for each record; its bound was 10.5. | Brokers 15,187 to 14,757 (−3%); targets 5,270 to 4,684 (−11%) | Targets unchanged |

A shorter run at the venue's peak showed no gain for brokers from all four together: 5,036 and 5,054.

A rarer `Commit` has a cost. A follower that loses the notices of both remote members commits up to 25 ms late, until it has noticed the loss and asked for every `Commit` again.

## End to end

One pair of runs on an idle machine (0.01 cores of steal time), with only the 512 busy streams for 15 s, TLS and emulated syncs. Neither rejected an order, and both histories were valid.

| Build | Ack p50, ms | Ack p99, ms | The generator's send delay, p99, ms |
|---|---|---|---|
| 31aee493 | 20.8 | 134 | 114 |
| 2ac7b372, which adds the four changes | 11.6 | 73.7 | 54 |

The limit of 10 ms is missed by far. The clients' 9 cores were saturated in both runs, so these mostly time the generator and the client library. The venue's peak was not timed end to end.

## Changes that gained nothing

| Change | Commits | Measured |
|---|---|---|
| Keep each stream's, producer's and reader's objects in an array, and read all their headers before an event, so that the misses overlap | "Prefetch the working set of each stream, producer and reader", and the next | 512 streams: brokers 19,670 to 21,604, targets 7,331 to 8,114, clients unchanged. Venue peak: unchanged. |
| Copy the last slot of a stream's tail cache to fields, and cache producers' rows in a direct-mapped array | "Find a stream's last entry and a producer's row with fewer cache misses", and "Remove the caches of the last entry and of producers' rows" | Brokers 19,469 to 19,418 |
| One `RecordReader` for all readers of a client, and one lookup for a delivery | "Verify all readers' entries with one RecordReader", and the same removal | Clients 9,883 to 9,940 |

These commits were rebased after their runs, and not built again.

**A wrong guess.** From the table of latencies, I expected prefetching to remove most of a broker's Java time. It took 15% of the loop, or about 60 ns for each object, and saved 5%.
I did not find out why. It reaches only an object's first cache line, not the slots and payload of the tail cache, and its array can be out of date in a short run.
The removal of about eight misses by hand gained nothing either, so counting objects does not predict this loop's time.

## Not built

| Option | Bound from the profiles |
|---|---|
| One frame for all of a link's entries and deliveries | Appends, forwarded batches, acknowledgements and now notices share a message. A broker's remaining framing and codec are about 5%, and each handler would change. |
| A table of batches in each entry | 1 to 2.3% of a broker, for a new stored format |
| No copy from the sequencer to the tail cache | About 1% |
| No views for checksums and entries | They are half of a broker's allocation with 512 streams, but `Entry` would have to stop being a slice. Their time was below the profile's resolution. |
| Fewer credits and pings | The simulated peak has 48 credits and 180 pings among about 120,000 messages in a second. |

What remains for many streams is the layout: all per-entry state of a stream in one or two consecutive cache lines, in place of a graph of objects. That is a rewrite of the log, both roles and the sessions.
