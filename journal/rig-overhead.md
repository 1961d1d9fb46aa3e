# A rig that measures the product

**Problem.** At e377bc5, `venue-peak.yaml` as written (emulated sync of 400 µs, about 4 cores of steal time) had an ack p99 of 105 ms,
rejected orders and changed owners 16 times. The TUN delay line used 3.55 cores, and the generator's own delay had a p99 of 13 ms.
No report said how much of that was the rig, the host or the product.

All runs here use the product of e377bc5, on 32 virtual cores. Each is one run of 12 s after the file's warm-up, so it is a hint.
None of this is a gain of the product.

## Delay line

Packets now stay in a netfilter queue, and a thread reads 20 bytes of each. The deadline counts from the kernel's arrival time, so
the reported lateness includes the thread's own backlog. Cuts are still blackhole routes, and loss is a verdict.

| Variant | Workload | Lateness p99, ms | Steal |
|---|---|---|---|
| Two threads on shared cores | venue peak | 1.1 | 0.35 |
| Two threads on their own cores | venue peak | 0.2 | 0.22 |
| Three threads on their own cores (kept) | venue peak | 0.1 | 0.11 |
| Two, and then three threads, on the last cores | light load, real disk | 537; 95 | 0.28; 1.47 |
| The same, each thread on one core | light load, real disk | 192 | 1.41 |

Both first guesses for the last two rows were wrong: too few threads, and two threads on one core. The disk's interrupts all go to the
last core, and took a third of it. So cores are now sorted by their disk interrupts, and the busiest goes to the object store.

## Cores

This kernel often queues a woken thread on a busy core while others are idle.

| Layout | Venue peak, ack p50/p99 (steal) | Hot stream (steal) |
|---|---|---|
| All shared | 5.0/17.7 (0.35) | |
| The delay line apart | 4.7/22.4 (0.22) | 2.3/9.1 (2.8) |
| Also 9 cores for each zone (kept) | 5.0/22.1 (0.25) | 1.7/3.8 (0.12) |
| Also apart within a zone: brokers 3, each target 1, clients 4 | 3.3/31.5 (0.06) | |

A layout by zone needs no knowledge of the system, so the peers get the same.

## Memory

Writing 4 GB to a tmpfs ran at 265 MB/s the first time, at 1,200 MB/s directly after freeing them, and at 586 MB/s after 8 s: the
hypervisor backs a page at its first write, and takes free pages back. Venue peak needs 400 MB/s of new pages.

- Preallocated files for the object store would cover only that. `MemoryBallast` covers socket buffers and emulated disks too.
  It also hides the product's own first writes, as a physical machine would.
- It was not enough for the histories. One hot-stream run had three episodes of 40 to 115 ms, all of them in the generator's send delay.
  With the histories' pages mapped before the traffic, the send delay's p99 fell from 37 to 0.2 ms. These resemble the episodes of
  [latency-episodes.md](latency-episodes.md).

## The account's own cost

Reading every thread's `schedstat` each second took 0.2 cores, so it is read every 5 s.

## Clients apart from servers

A zone's clients now have 4 of its cores during the traffic, and each broker one of the other 5; see
[background-threads.md](background-threads.md#placement). The hot stream does not notice: its ack p50 and p99 were 2.2 and 5.5 ms with this layout and the
product's thread priorities, and 2.1 and 5.8 without both. The rig still charges its routing to the sender: about a quarter of a broker's loop at venue peak.

## The repair before the scorecard

None of this is a gain of the product. The first two rows' numbers come from prototypes on 6385c03d, of one or two phases each.

| Change | Reason |
|---|---|
| One netfilter queue for each sender. A polling thread reads its socket every 0.1 ms. | All senders spun on the locks of three queues. That took 9 to 12% of the servers' loops at 5.5 cores of steal time, and 2 to 3% with the prototype. |
| Two senders in each client process, and sleeps of at least 0.1 ms, from a million records/s | At twice the peak, the send delay's p99 was 6.7 ms, and 2.2 with the prototype, whose sleeps were 0.2 ms. It is now 1.1 to 1.3 ms at the peak, and 3.6 at twice the peak. |
| A lead-in of 3 s | From zero, the cold generator caused 71 to 96% of the first latency spike. |
| The memory estimate follows ramps. | For `hot-steps.yaml`, the ballast covered about a quarter of the pages that the run writes. |
| `--finish-timeout-seconds` | A collapsed run drained for minutes, and its report was lost to the caller's timeout. |

At venue peak with TLS, 6385c03d had a p99 of 30 and 31 ms in quiet runs on the earlier rig, and has 15 ms on this one. The two rigs did not run in alternation on a quiet host, so the host may explain that.
A prototype whose delay line slept between reads freed 1.4 cores, but added up to 0.1 ms to each hop, so it was left out. The rig's routing is still 16 to 19% of a broker's loop.

## 20,000 streams and 5,000 clients

**Problem.** `instruments.yaml` has 240,000 producers. The rig's costs followed that number, and not the traffic.

| Cost | Change |
|---|---|
| Two mapped files for each producer, where Linux allows a process 65,530 mappings | The first 128 cells of each log are in one file for the stream. |
| Each pass of a sender scanned all its producers. | A heap by send time. Only producers with a request or an unresolved order are polled. |
| A schedule advanced in steps of 10 ms, even at one order a minute. | A constant rate is one step. |
| 20 histograms and a time series for each stream | A distribution is a list up to 256 samples. |
| All opens, final reads and repeated queries began at once. | 256 at a time. With 1,024 for each sender, brokers on a contended host answered no handshake for 1.5 s. |

With 512 busy streams, the first version's send delay had a p99 of 54 and 114 ms, on 8.3 of the clients' 9 cores. I suspected the poll of 2,000 producers in each millisecond,
spread it over 64 ms, and gave such a load two senders. That workload did not run again, so the gain is not measured.

The rig now opens all 240,000 producers and writes a report, but the product collapses; see [the development runs](scorecard-runs.md).
`idle-clients.yaml` never finished connecting, on a quiet host either: clients saw no handshake for 400 ms. I did not find out whether the brokers or the clients' three processes were short of CPU time.

## More cores for the clients: not decided

At venue peak the clients use 7.3 of their 9 cores and wait for 5.4, while the object store uses 0.4 of its 2. I switched between layouts every 4 s of one run: clients also on the store's cores,
all zones' clients in one pool, and the brokers' packets routed on the delay line's cores by receive packet steering. Both attempts met a host with 7 and 13 cores of steal time, and show nothing. The layout is unchanged.

A profile of the brokers' kernel time, also on a contended host, gives routing less than its 19% suggests. Wake-ups of receivers were 17% of the samples, copies 23%, and netfilter's rules 1.5%.
