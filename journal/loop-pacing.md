# Pacing the event loops

**Problem.** A loop ran as often as it could. `light-load.yaml`, at 4% of the peak, used more server cores than the peak needs, and at
venue peak the 15 client loops used 6 cores, most of it for tiny writes and wake-ups. Threads waited 8 to 14 s per second for a core.

## Method

The host's steal time changes p99 more than most variants do. So the prototype (`04cdf61`, removed in `445c3c1`) read its parameters
from a file, and one run went through all variants twice, for 3 s each. A figure is the median over a variant's quarter seconds, so it
leaves out rare episodes. These are hints, not alternating runs. The machine has 32 AMD EPYC threads; syncs are emulated at 400 µs.

## Variants

`venue-peak.yaml` after a warm-up of 20 s, before the WAL was preallocated. A period is the shortest time between the starts of two
iterations. Only the first row polls.

| Period of clients, brokers, targets, µs | Ack p50, p99, ms | Steal | Cores of their loops | Run-queue wait | Packets/s |
|---|---|---|---|---|---|
| None | 6.6, 16.3 | 0.8 | 6.1, 4.7, 4.1 | 8.6 | 346,000 |
| None | 6.7, 16.7 | 0.7 | 6.2, 4.9, 2.5 | 8.1 | 361,000 |
| 300, none, none | 5.1, 11.6 | 0.2 | 5.3, 5.5, 2.9 | 5.9 | 321,000 |
| **600, none, none** | 4.8, 10.4 | 0.1 | 4.2, 5.6, 3.1 | 4.1 | 314,000 |
| 300, 300, none | 5.1, 12.4 | 0.0 | 5.3, 5.1, 2.7 | 5.2 | 276,000 |
| 600, 600, 600 and woken by a sync | 5.8, 10.6 | 0.1 | 4.0, 4.6, 2.2 | 3.0 | 208,000 |
| 600, 600, 300 | 6.0, 11.0 | 0.3 | 4.2, 4.6, 2.5 | 3.1 | 207,000 |
| 600, 600, 600, and no `Commit` for a relayed follower | 5.9, 11.5 | 0.9 | 4.1, 4.5, 2.2 | 3.1 | 201,000 |

- **Pacing the clients lowers latency,** because it frees cores and gives brokers fewer, larger reads. In another run, 900 µs instead of
  500 saved 0.8 cores more, and p99 went from 14.8 to 11.3 ms.
- **Pacing the servers at the peak only saves CPU time.** It costs 1 ms at the median, since an order passes them five times.
- Socket buffers of 2 MiB (`f685ed9`) changed nothing: 6.3 and 15.5 ms, against 7.7 and 17.8 at twice the steal time.
- My guess was that the bursts set p99. Without them, it was still 11.6 ms, and 7.9 with pinned threads. So scheduling is the larger
  part; see [background-threads.md](background-threads.md#placement).

## The rule

A fixed period would delay an idle link, and the hot stream's servers. So a loop has a share of a core, as a token bucket, and pauses
only when it has used that up. Its period is then its iteration's cost divided by the share, up to a limit: a gateway with one stream
pauses less than one with 48. The share grows with the input, and a server polls only with a whole core.

A client's share did not grow at first. The hot stream's matcher was then paced, and output latency rose from 4.0 to 4.8 ms at the median.

The pause is a plain sleep, not a wait on the sockets. A packet or an append then wakes nobody, which is most of the saving. The
alternative, to hold only the output, would keep those wake-ups; it was not built.

## Where a broker's time goes

At venue peak without TLS, 56% of a broker's loop is in the kernel: 44% socket writes and 12% reads. 24% of the loop is the rig's routing and
the receiver's TCP, which run inside those calls. No Java method has over 3%. In the client, the largest entries are the first access to
each producer's buffers, probably cache misses: a gateway's batch has about two records.

With TLS, in an overloaded run, the library and its copies took about a quarter of the loop, and writes with encryption 44%.
[A second thread for sockets and TLS](socket-thread.md) would take about 40% off the loop. But a zone's servers already use 4.5 of their 5 cores in this rig, so
I expect it to raise one stream's limit, and not to fix venue peak here. That is an estimate.

## Re-examined with forwarding

**Question.** At the peak, client loops wait 2.7 cores for a CPU while 9 threads idle. Do other rules for pacing, polling or placement help?
One run of `venue-peak.yaml` with TLS went through these variants for 4 s each, on an idle machine without steal time. The commit "Trace the age of each write in the prototype" has the switches.
Cells are ack p50 and p99 in ms, and thousands of packets per second. No phase rejected an order.

| Variant | First round | Second round | At 1.5 times the peak |
|---|---|---|---|
| Unchanged | 5.7, 13.5; 292 | 5.5, 12.3; 303 | 8.9, 24.2; 248 |
| Clients may also use the servers' two shared cores | 6.1, 28.0; 278 | 5.9, 12.3; 266 | 11.4, 30.2; 219 |
| A client's period is at least 1.2 ms | 6.4, 22.4; 245 | 6.0, 11.2; 262 | 10.5, 30.7; 208 |
| A pinned target polls | 5.4, 11.5; 312 | 5.5, 12.6; 300 | |
| A target's period is at least 0.4 ms | 6.1, 13.6; 270 | 5.9, 10.8; 282 | |
| Read limits are 8 times as high | 5.2, 11.4; 331 | | 7.5, 23.9; 269 |

**No variant differs from the others by more than the unchanged phases do,** which had a p99 of 12.3 to 35.6 ms. So no rule changed. The median follows the packet rate across all variants,
which suggests that it follows the host's speed. In an earlier run, a broker period of 0.6 ms gained nothing either.

The trace still points at the brokers. At the peak, the p99 of a broker's iteration was 3.7 ms, of a client's 2.4 and of a target's 0.9. A write's age, when the receiver handled it, had a p99 of
3.4 ms between brokers, 2.7 from a client, 2.4 from a target, 2.2 to a client, 1.4 between targets and 0.9 from a broker to a target.
At 1.5 times the peak, bytes from clients had a p99 of 33 ms. That is probably the hot matcher's connection at its read limit: 256 KiB in an iteration of 6.6 ms are 40 MB/s, and it sends 63.
