# What the slowest orders wait for between bursts

**Problem.** With TLS, venue peak has an ack p99 of 7 to 12 ms, depending on the host. [Two passes](two-passes.md) found that half of the slowest orders are outside the bursts, but not why.

**Result.** Most of those wait for one broker that runs five times slower for about 20 ms. That is ZGC's young collection, which each broker had every 3 to 4 s.
A second cause is the history scan, which parsed a page of keys on the loop for 4 ms.

## Method

The prototype of [two passes](two-passes.md#method) traces each 128th order and each iteration, and changes its switches every 0.5 s. It now also reads each JVM's log of safepoints and deoptimizations, on the same clock.
It is a patch in the commit "Keep the prototype that traces collections", which the next commit removes. The runs have TLS and emulated syncs, and end without the history check.

They ran on two virtual machines with 32 threads. On the *fast* one, the unchanged product had an ack p50 of 3.4 to 3.7 ms and a p99 of 7.0 to 7.8. On the *slow* one, it had 5.2 and 12.5, at 0.4 cores of steal time.
Of the slowest 1% of the orders, 74% and 67% were sent more than 24 ms after a burst.

## The collector

ZGC's pauses are under 1 ms, so I had dismissed it, as [an earlier entry](hot-stream.md#what-did-not-help) did. But after the start of a marking, and again after that of a relocation, the loop's next iterations take 2 to 7 ms instead of 0.2.
The tick takes 2 ms instead of 0.3, so all code is slow, and the backlog takes some more iterations. My guess is the barriers: each compiled method is patched, and each reference is healed at its first use. The profile's samples are too few to confirm that.

One run gave each broker other flags. The figures are for 45 s at the peak, on the fast machine.

| Collector | Pauses | Time in iterations over 1.5 ms within 25 ms of a pause, ms | In other such iterations, ms |
|---|---|---|---|
| ZGC with 512 MiB, the default; two brokers | 37; 40 | 244; 204 | 219; 95 |
| The same without proactive collections | 42 | 306 | 245 |
| ZGC with 2 GiB, and no proactive collections | 9 | 54 | 121 |
| Generational Shenandoah | 46 | 319 | 278 |
| G1, whose pauses took 6 to 29 ms | 11 | 393 | 150 |

Without the orders near the pauses of the four brokers with ZGC, which were 3% of all, p99 was 6.45 ms instead of 6.92. Without those of the targets it was 6.35, and without the clients' 6.14.

So the number of cycles matters. **A larger heap is not the default:** making 1 GiB resident took 2 s on that machine, which every restart would wait for, and a container's limit would have to grow. The [manual](../docs/threads.md#garbage-collection) names the flags.
The loop allocates less instead:

| Allocation of a broker's loop in the [loop benchmark](loop-cost.md) | Percent | Now |
|---|---|---|
| `ByteBuffer` views for the checksums of entries and batches; 25% in a target, and 34% in a client | 27 | A range of up to 8 KiB is copied to an array. |
| A `Synced` for each notice of a list | 11 | Its fields are arguments. |
| A slice for each frame | 5 | The input's writer index marks the frame's end. |
| Promises, results and views in Netty's TLS handler | 19 | |
| Views of cached entries | 11 | |
| Decoded and encoded messages | 15 | |

With these changes, a broker allocated about 48 MB/s instead of 75 to 95, and collected every 6 to 7 s instead of every 3 to 4.5. A target collected every 4 s instead of every 2 to 2.6.
Those are two runs with the trace, and the second had 14% fewer iterations. **A lower p99 is not shown:** the second run had 0.18 cores of steal time and a p99 of 9.3 ms, with the same 0.45 ms from six brokers' collections that four had caused before.
A tenuring threshold of 1 made a collection no cheaper. Without proactive collections, old garbage takes the young generation's space, so there were about as many.

## The history scan

Once a second, a broker lists a page of up to 1,000 keys of one stream, and parsed each key twice with a regular expression. On the hottest stream's owner, that callback grew to 4 ms as the stream got objects, about every 2 s.
The other streams have too few objects in a run of a minute, but **in a long run every broker would have stalled so once a second.** `ObjectKey` now parses the digits itself, and that callback takes about 1 ms.

## Variants that were not adopted

Cells are ack p50 and p99 in ms, each beside its baseline in the same run. A variant has 9 to 15 s, so a p99 differs by up to 1 ms by chance.

| Variant | Fast machine: baseline; variant | Slow machine: baseline; variant | Note |
|---|---|---|---|
| Time slices of 0.2 ms for the client's loops | 3.35, 6.96; 3.37, 6.32 | 5.23, 12.5; 5.24, 11.9 | The loops wait 0.5 cores less, and the application's threads as much more. Reads are no faster. |
| That, and a client's period of at most 0.5 ms | 3.35, 6.96; 3.22, 5.55. In another run 3.68, 7.84; 3.50, 6.88 | 5.23, 12.5; 5.05, 11.6 | The hottest stream's read p99 rose from 9.6 to 11.3 in the second run, and from 14.6 to 16.5 on the slow machine. |
| A commit and a poll first read each cache line of their entry | 3.35, 6.96; 3.35, 6.16. Then 3.68, 7.84; 3.67, 7.91 | 5.23, 12.5; 5.19, 11.5 | The walk over an entry's batches is 7% of a broker at twice the peak. The loop benchmark showed no gain. |
| The next WAL write starts before the notices | | 5.23, 12.5; 5.32, 12.6 | |
| That, with a polling target and its WAL writer on the shared cores | 3.35, 6.96; 3.28, 6.05 | 5.23, 12.5; 5.03, 11.2 | 2 cores more |
| Read limits four times as high | | 5.23, 12.5; 5.19, 11.6 | |
| Shenandoah, in the loop benchmark at twice the peak | Brokers 2,145 ns for each record; 2,178 | | An earlier, unpaired run had suggested −10%. |

## Twice the peak

**Socket threads do not engage,** because the rig gives each broker three cores. One that is forced onto a shared core is harmful. On the slow machine, which was saturated, the ack p50 was 37 ms without it,
46 with the clients' sockets on it, 58 with the targets', and 64 with all but the targets'. It used 0.3 to 0.4 cores in each broker, and the targets waited for theirs.

On the fast machine, for 24 s with the changes above, the ack p50 was 5.1 ms, the p99 17 ms, and the read p99 32 to 47 ms. This is what is left, by thread. The percentages are from a profile of an earlier, contended run.

| Threads | Cores | Waiting for a core | What they do | Roofline |
|---|---|---|---|---|
| 6 broker loops | 5.8 | 0 | Kernel 37%, of which half is the rig's routing and the receiver's TCP input. TLS 17%. Copies and checksums 9%. The walk over committed batches 7%. The rest is flat. | 2.7 cores for the bytes |
| 6 target loops | 3.9 | 0.7 | Kernel 48% at the peak | 1.5 |
| 15 client loops | 4.7 | 3.5 | In a reader's loop: kernel 29%, TLS 16%, the copy for the polling thread 12%, checksums and framing 11% | 0.9 |
| The rig's senders, readers and matchers | 3.1 | 3.1 | Over half of the readers' thread creates and checks payloads. | |

The roofline is the [floor for each record](loop-cost.md#the-roofline), without any cost for packets. **Both the brokers and the clients' cores are the limit.** A burst triples the work of a zone's clients, which use 2.6 of their 3 cores.
So near p99, a read waited 21 ms for the client's loop and 25 ms for the polling thread. No item of the library is over 12% of its thread, and removing all of them would leave the rig's own 3 cores.

Half of that run's slowest orders were in three episodes of about 0.1 s, in which a target's iterations took 10 to 17 ms. The largest came with deoptimizations in the index, probably because the targets began to spill.
In an earlier run, the step to twice the peak was followed by about 30 deoptimizations in one broker, and two seconds had over half of the slowest orders.
