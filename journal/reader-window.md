# A reader's window

**Problem.** In `broker-kill.yaml` at the full rate with TLS, the zone's remaining broker follows every stream, and acknowledgements take 30 to 50 ms. The hot stream's readers then fell 10 s behind.
A window of 2 MiB carries 85 MB/s only while a round trip takes under 20 ms. Once a reader had left the tail cache, its reads from the targets added to that broker's load.

| Option | Cost |
|---|---|
| A fixed 16 MiB | 768 MiB for a client with 48 readers that it does not poll. |
| **What the application consumed in the last 100 ms, from 2 to 16 MiB** (`41a25b3`) | A reader that stops keeps what it has prefetched. One that never was fast holds 2 MiB, as before. |

A limiting window grows as long as a round trip takes under 100 ms, like TCP's receive window.

**Result.** After an owner's kill without TLS, readers were at most 0.66 s behind. That is one run with other settings, so the gain by itself is not measured.

## Tail readers at twice the peak

**Problem.** At twice the peak, read p99 was 8 to 11 s while acknowledgements took 100 ms. A trace of each subscription and reader, four times a second, showed three causes in the hot stream:

1. **Credit.** Up to all commits of an interval found no credit, while the client's queue was almost empty. The window stayed at 2 to 9 MB, because a limiting window shrinks once a round trip exceeds 100 ms.
2. **A full connection.** With a larger window, the commits found the connection full instead. A client read 1 MiB from it in an iteration, for all its readers together.
3. **Background steps.** Behind the tail cache, the reader had credit, but waited for the scheduler most of the time. It got about 4 MB/s of a stream of over 100 MB/s while appends were unread.

The window now covers 400 ms, up to 64 MiB, and a client reads up to 16 MiB from a readers' connection in an iteration. `ReaderCreditTest` has a case for each.
These are single traced runs of `double-peak.yaml` for 15 s, with TLS and emulated syncs, on a shared machine with 40 to 68 cores of run-queue wait. The p99 is that of the worst 250 ms.

| Version | Read p99, ms | In the last second | Ack p99, ms | Rejected orders | Owner changes |
|---|---|---|---|---|---|
| Before | 12,124 | 9,765 | 1,393 | 1,800,801 | 0 |
| The window alone | 7,486 | 4,542 | 451 | 7,137 | 0 |
| Both (chosen) | 1,688 | 164 | 1,524 | 704,420 | 7 |

These runs cannot separate the effect on appends from the machine's noise. `peak-overload` was not run again, and why forwarding made the lag appear is not traced.

**The third cause is left.** In `PeakCluster` at twice the peak, all readers needed 4.5 s to recover from a pause of 3 s. With twice the commit rate also behind the tail cache, they needed 1.5 s,
but 1,139 appends were refused, and the longest latency rose from 72 to 818 ms. That was not kept.

## Priorities for tail readers

**Problem.** Every reader within 32 times the cached records, which is about 30 s at the peak, shared one queue and weight. In `TailReaderTest`, 20 readers start 12 s behind, and two matchers pause for 3 s. The matchers had not returned after 20 s.

The other cases pause all readers for 3 s at twice the peak, and the matchers for 1.5 s in an overload of four times the peak. All use `PeakCluster` with seed 1.

| A tail reader behind the cache gets | With the replays: catch-up; longest append | Twice the peak: catch-up; refused appends; longest append | Catch-up after the overload |
|---|---|---|---|
| The shared queue (before) | Over 20 s | 4.0 s; 0; 52 ms | 5.5 s |
| Twice each commit, and once while appends are unread ("Give a tail reader its own class behind the tail cache") | 0.27 s; 147 ms | 1.3 s; 1,347; 740 ms | 3.0 s |
| Twice each commit, and nothing while the loop is saturated | 0.27 s; 147 ms | 3.8 s; 112; 550 ms | 4.6 s |
| Each commit once | 0.46 s; 105 ms | 2.1 s; 655; 519 ms | 3.2 s |
| Its own background queue with weight 16 ("Keep a tail reader's fetches in the background") | 0.67 s; 10 ms | 4.1 s; 0; 58 ms | 5.1 s |
| Its own queue with weight 4 | 0.80 s; 14 ms | 4.0 s; 0; 53 ms | |
| **The same, and credit of twice each commit,** in its first form with a bound of 4 steps | 0.67 s; 14 ms | 3.2 s; 0; 41 ms | |

**A wrong guess.** I expected a reader that advances with each commit to keep its lag constant in an overload. The lag still grew by three quarters of the commits, probably because its fetches take several long iterations.
Every such variant took the loop from appends, so none is kept. The simulation overstates their bursts, because it does not scale the cursor's limits.

### Credit

A traced run of `peak-overload` on an otherwise idle machine showed what `PeakCluster` hides, whose background rate is not scaled either. After the overload, the hot stream's readers had credit, an empty connection and no fetch to wait for.
They still got only 45 to 97 MB/s of a stream of 80 MB/s. The delay of the appends had taken the surplus, and the minimum follows only what the broker orders. On a pure follower, that is 4 MB/s. Weight 16 also took half of offload's minimum.

So each commit earns a lagging tail reader credit beside the rate. In `TailCreditTest`, writes take 30 ms, and readers pause for 2 s. Without credit, those at followers were 3.2 s behind another 2 s later. With it, all are at the tail.
A bound of 4 steps lost most of the credit of a late commit, so it is 32. The test's first version slowed the disks' reads too, and left the readers 0.5 to 0.9 s behind. It now slows only the writes.

At first the broker inferred a tail reader only from a lag of at most 4 times the cached records. A lagging reader subscribes again on another connection, and a change of timing took that lag past the limit in this test. `Subscribe` now states it.

### Why readers leave the cache in `peak-overload`

They leave it in the overload's first second, and nine commits in ten then find their connection full. One client in each zone carries all tail readers and matchers, and shares 3 or 4 cores with the generators.
On a busy machine, each client loop got 0.2 cores and waited for 0.3 to 0.6. That points to the clients, but does not exclude the broker's side of the socket.

| Tried in that run, and not kept | Result |
|---|---|
| A saturated broker delivers commits until the send queue holds 32 MiB | The other streams kept the queue above the watermark, so the hot stream's reader got nothing for 1.5 s. |
| The prefetch window halves at most once a second | Credit was rarely the limit, and the reader stayed longer on the full connection. |

Six seconds of that overload leave the hot stream's matcher about 4.5 million records behind, and each order that it reads adds an output. No priority clears that in 2 s. Only slowing the producers for a reader would prevent it, and one slow reader could then stall a stream.

### `peak-overload` still misses its limits

These are single traced runs with TLS and emulated syncs. None was quiet, so they rank nothing. The last one precedes the field in `Subscribe`.

| Version | Steal, cores | Unknown orders | Owner changes | Read p99 from 2 s after the overload, s |
|---|---|---|---|---|
| Before (1573fadb) | 2.0 | 0 | 0 | 13.4 |
| Weight 16, with the two changes that were not kept | 0.5 | 0 | 14 | 15.6 in the first second |
| Credit | 3.3 | 1,147 | 7 | 13.0 in the first second |

**Credit showed no gain there.** For 6 s after the overload, appends still waited unread at up to two thirds of the commits, and the hot stream's readers got 14 to 60 MB/s.
The matchers' outputs kept the brokers at 1.3 to 1.6 times the peak meanwhile. The owner changes are not traced. `cold-replay` was not run.

## The lag at twice the peak was a threshold effect

**Problem.** On the benchmark machine, `double-peak.yaml` had a read p99 of 10.7 to 16.6 s on 5a7a8a68, against 0.2 to 0.3 s on 1573fadb. A bisection found no single commit. It also showed that 1573fadb had an output p99 of 8.9 s.

| Build | Steal, cores | Read p99, s |
|---|---|---|
| 1573fadb | 0.63 | 0.31 |
| 290f972a, before the tail readers' class | 0.24 | 13.0 |
| 4cc1dc2c, with it | 0.03 | 5.3 |
| c4cf0598, before the two passes | 0.7 | 15.6 |
| 6a5989f0, after them | 0.11 | 15.3 |
| 5a7a8a68 | 2.06 | 14.6 |
| 5a7a8a68 without the [drain of slow brokers](slow-broker.md) | 1.49 | 11.1 |

So each of my suspects was wrong. A trace of every subscription, reader, producer and loop showed this sequence:

1. The cache holds 0.75 s of the hot stream. In the first seconds, the clients compile and share 3 cores, so its readers fall 0.7 to 1.3 s behind. Whether they leave the cache is chance.
2. The hot matcher then has a backlog of outputs, and keeps its connection at the broker's read limit. `hasUnreadRequests` was true for up to 70% of the owner's time.
3. That withheld the tail credit, and cut the background rate to an eighth. The reader had credit, a free connection and fetched entries, and got 0.4 to 0.9 times its stream's rate.

The matcher's own window was a second limit: it stayed at 2 MiB for most of a run, with up to 21 MB queued. That carries 85 MB/s only below a latency of 25 ms. The window now holds 60 ms of commits, up to 8 MiB.

The cells below are from `PeakCluster`. *Replays* is `TailReaderTest.overtakesReplaysAndDelaysNoAppend`, whose limit is 20 ms. *Lag* is that of the owner's reader at 2.3 times the peak, in records, 3 s after a pause of 2 s. No variant refused an append.

| A tail reader behind the cache gets, in each iteration | Replays: longest append, ms | Lag | All readers at twice the peak: catch-up, s |
|---|---|---|---|
| Credit for up to 2 steps of 128 KiB unless appends are unread, and weight 4 (before) | Under 20 | 5,085 | 3.2 |
| 4 steps, and no credit | Under 20 | 4,092 | |
| 6 steps | 23 | 3,189 | |
| 8 steps | 27 | | 2.7 |
| **2 steps, and credit for up to 6 more** | Under 20 | 2,928 | 2.8 |

A fixed number of steps is too many for a short iteration, or too few for a long one. The bound of 8 steps is what protects appends, since a saturated loop has few iterations. A tail reader also reads up to 24 ranges ahead instead of 9; that is not measured alone.
`TailCreditTest.catchesUpWhileAProducerFillsTheOwnersLoop` had not caught up after 5 s before, and now needs 2.9 s.

One quiet run on the benchmark machine had the variant with 8 steps, and the larger window. It rejected nothing, and had an ack p99 of 91 ms and a **read p99 of 0.68 s**, or 0.25 s from the fifth second on.
No reader left the cache in that run, so it does not show the return. **The output p99 was still 12.4 s.** The hot owner had 200 to 300 iterations a second, and each reads 256 KiB from the matcher: 50 to 75 MB/s of the 85 that it needs.

That change broke `BackgroundWorkTest.replaysStreamThroughOwner`, with an ack p99 of 6.3 ms against its limit of 6. A reader counted as a tail reader once it had come within four times the cached records, so the end of each replay was no longer paced.
It must now have started within that distance, or have reached the cache.

### After an overload

In two quiet runs of `peak-overload` with these changes, the read p99 from 2 s after the overload was 4.5 and 5.8 s, against 12 before. The hot stream's readers were at the tail about 12 s after it. **The limit of 2 s is missed.**
They leave the cache because the clients are saturated: the tail client's loop and its polling thread each get half of a core, and the generators are up to 1 s late.
I did not build admission that waits for readers. A broker cannot tell such a client from a slow application, which must not slow the producers.
