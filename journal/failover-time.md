# The time of a failover

**Problem.** On `hot-stream.yaml`, a killed owner stalled producers for 352 ms and a graceful stop for 160 ms. The targets are
100 and 25 ms, and a process's first failover must be as fast as its tenth.

All figures are from 32-core virtual machines on shared hosts. A run with over 30 s of steal time is called contended.

## The timeline

A temporary patch recorded `System.nanoTime()` at each step in every process, and each handler that took over 2.5 ms.
`-Xlog:class+load,deoptimization` used the same clock. One run had a kill and a stop, then seven pauses, which move the
stream without restarting a broker, and then another kill and stop. It was contended. Times are in ms.

| Step | First kill | Tenth failover, a kill | First stop | Eleventh failover, a stop |
|---|---|---|---|---|
| Fault until a controller sees the connection close | 80 | 95 | | |
| Until the new owner has its epoch | 19 | 12 | | |
| Fence and tail read | 45 | 6 | 59 | 12 |
| New segment synced | 46 | 3 | 47 | 8 |
| Chain committed, sessions ready | 22 | 8 | 20 | 8 |
| Longest stall | 294 | 164 | 176 | 46 |
| Classes that the new owner loaded | 717 | 2 | 490 | 2 |
| Its deoptimizations | 117 | 6 | 103 | 14 |

So there were three parts: the kernel, cold code, and the backlog after the takeover. A wrong guess was that steps wait for
ticks or retry delays. None does in a kill or a stop.

## The kernel frees memory before it closes sockets

The huge pages that had been configured reached only about 50 of a broker's 535 MiB of anonymous memory. Probably glibc
raises its mapping threshold above Netty's 4 MiB chunks, and does not request huge pages when a thread's arena grows. With a
fixed threshold, alignment still lost half of each chunk. Time from SIGKILL to the close of a socket, for an idle broker,
three kills each, contended:

| Setting | Huge pages, MiB | Resident, MiB | Close, ms |
|---|---|---|---|
| Before | 52 | 1,069 | 86, 88, 97 |
| **`mmap_threshold` of 2 MiB, chunks of 32 MiB** | 454 | 1,093 | 36, 52, 57 |
| `top_pad` of 64 MiB | 604 | 1,184 | 43, 45, 51 |
| The same, with half the heap | 602 | 926 | 32, 44, 69 |
| The same, with Shenandoah and a heap in huge pages | 1,172 | 1,353 | 29, 44, 47 |

The others are no faster than the smallest one by more than the noise. What remains is ZGC's heap, which is shared memory in
small pages here, and about 100 MiB of the JVM's own. A host with `shmem_enabled=advise` could put that heap in huge pages;
that was not measured.

## Cold code

| Option | Verdict |
|---|---|
| Preloading classes | Not built. Much of the time was in linking lambdas, deriving codecs and initializing the JDK, which loading does not do. |
| A CDS or AOT cache | Not built. It needs a training run with failovers after each build, and does not run class initializers. |
| The simulation's loop, network and disk | Not built. It would ship 1,500 lines of fault injection, and teach the compiler heap buffers where production has pooled direct ones. |
| A cluster on loopback sockets and a temporary directory | Not built. It needs free ports and `O_DIRECT`, which a broker's machine may lack. |
| **The production nodes on a real event loop, with a network and a disk in memory** | `cli/warmup`. It follows the protocol as that changes. |

[warm-up.md](warm-up.md) has since replaced this design. That warm-up runs a kill, the loss of a target, and a handover to a broker without a copy. It takes 2.2 to 2.9 s in the
background, and cost a broker 3.6 s of CPU time and 32 MiB. That is too much for ten JVMs on a laptop, so a local cluster and a
machine with at most 4 cores do without. Warming only the brokers gave 109 and 46 ms for a kill and a stop, against 100 and 43 ms, but a cold
target stalled for 12 ms in its first read, and a cold controller for up to 7 ms in its first failover.

It seemed to raise ack p50 from 2.25 to 2.45 ms. The slow runs were those in which one target had stopped polling: 7 of 10
with warmed targets, and 1 of 7 without. While all polled, p50 was 2.25 to 2.47 ms with warmed targets, 2.18 and 2.21 ms with only
warmed brokers, and 2.23 to 2.29 ms without a warm-up. That was before polling threads began to yield, and it was not measured again.

What the warm-up does not reach:

| Cost | Change |
|---|---|
| The first upload took 8 to 30 ms of the loop, between the fence and the first acknowledgement. | Offload starts 200 ms later, and the first virtual thread at startup. |
| The first `%d` in a format string loads locale data. That stalled every loop for 12 to 19 ms at the first timeout of any connection. | The message uses `%s`. |
| A client derived the codec of a suspension in the failover: 4 to 13 ms. | It derives all codecs in the background. |

**Forbidding deoptimization failed.** The warm-up leaves about 60 deoptimizations in a new owner, mostly in Netty. With
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, four single runs suggested that a kill was 10 to 50 ms shorter. Three
alternating runs did not: 87, 108 and 103 ms against 91, 109 and 91 ms. At 500,000 orders/s with emulated syncs, ack p50 rose
from 3.35 and 3.16 ms to 3.45 and 3.44 ms. The flags were not kept.

## The backlog

After 100 ms, the hot stream's producers hold 4 MB. Each sent up to 2 MiB at once, so a producer's oldest write waited behind
the others' whole backlogs. A resumed producer now has a slow start. It ends within 60 ms without any acknowledgement, so it
cannot make a slow stream miss its deadlines.

Two smaller changes were not measured by themselves. A takeover read the tail from the local target, found the last entry
missing, and read again, for 8 ms; it now reads a short tail from a target that has all of it. And a deposed owner
resent its whole tail in a new roll every 50 ms until it saw the metadata.

## Each change by itself

A first kill and a first stop, two runs each on a quiet host, in ms. The time until the sockets closed varied from 39 to 66 ms,
which hides small gains, so the kill is also split into steps.

| Variant | Kill: stall | Epoch to chain commit | Chain commit to the stall's end | Stop: stall |
|---|---|---|---|---|
| Everything | 100, 107 | 15, 25 | 26, 19 | 43, 57 |
| No warm-up | 141, 146 | 32, 24 | 32, 42 | 123, 85 |
| No slow start | 110, 102 | 9, 14 | 49, 35 | 39, 51 |
| Offload at once | 121, 109 | 19, 20 | 29, 33 | 63, 39 |

The warm-up gains about 40 ms. The slow start gains about 20 ms in its step, but these totals do not show it. Once the code is warm,
the later offload gains little more than the noise.

## Detection timeout against false failovers

One run each. A silence counts if two controllers saw it, since only that can depose a broker. Heartbeats are an eighth of
the timeout apart.

| `failure_timeout` | Paused owner: new owner ready, ms | Longest stall, ms | Hot stream, 30 s: longest silence, ms | `venue-peak.yaml` at 0.35, 35 s: longest silences, ms | False failovers |
|---|---|---|---|---|---|
| 100 ms | 126 | 423 | under 50 | 102, 84, 75 | 0 |
| **200 ms** | 215 | 447 | under 50 | 57, 56, 55 | 0 |
| 400 ms | 384 | 448 | 55 | not run | 0 |

At 100 ms a busy machine came within one heartbeat of a false failover in half a minute. And the longest stall barely changes: it belongs
to a producer that is attached to the paused broker, and that waits for the client's own 400 ms timeouts. So the default stays at 200 ms. These
runs are too short to give a rate of false failovers.

## Result

`hot-stream.yaml` for 33 s with the faults below, in this order. The old version is the new one with these changes reverted. The runs
alternated, and each takeover by a kill or a stop was its broker's first. Steal time was 38, 8 and 20 s for the old version, and
66, 0 and 48 s for the new. No run had a safety violation or a false failover.

| Longest stall, ms | Old | New | Target |
|---|---|---|---|
| Owner killed | 280, 222, 255 | 91, 109, 91 | 100 |
| Owner stopped gracefully | 165, 161, 222 | 58, 40, 53 | 25 |
| Target killed | 32, 24, 19 | 16, 22, 16 | 25 |
| Controller leader killed | 11, 12, 12 | 16, 15, 12 | 25 |
| Owner and controller leader paused | 464, 446, 462 | 439, 466, 458 | 500 |
| The owner's zone cut | 353, 321, 350 | 261, 244, 243 | 500 |
| The worst of the six heals | 20, 17, 18 | 27, 16, 25 | 25 |

In one more run on a quiet host, the first kill stalled for 110 ms and the tenth failover, a kill, for 92 ms; 13 ms of the
difference was the kernel's. The first stop stalled for 56 ms, and the eleventh failover, a stop, for 29 ms. So the first is still
slower.

**What limits the misses.** Half of a kill is the kernel's 40 to 65 ms. A handover is a takeover, and the stream waits for all its
steps in series: the fence (2 to 3 ms), the tail read (4 to 12), the new segment's sync (3 to 5), the Raft commit (6 to 8), and then
the followers and the first append (3 to 8). Reaching 25 ms reliably needs the new segment to be written and committed while the old
owner still serves, which is a change of the protocol.

**Not investigated.** In three of the last nine traced runs, two of them with a change disabled, the restart of a broker stalled for 84 to
133 ms. A paused target stalled for 27 and 42 ms, and a paused controller leader for 25 and 29 ms, before the change of the timeout's
message; they were not measured again. An owner's power loss was measured once, at 432 ms.

## On Linux 7.3

**A later disconnect did not help.** A trace showed that clients load and deoptimize code for about 20 ms when a stopping broker closes their
connections, in the middle of the takeover. So in `4260725` that broker served them as a follower for another 250 ms. In alternating runs with 7 to 53 s of
steal time, the handover stalled for 56, 53 and 53 ms with the delay, and for 49, 91 and 45 ms without it. `e58c3c2` removed it.

One contended trace of a first handover, in ms after the new epoch: fenced at 3, tail read at 12, new segment synced at 16, chain committed at 23, and
clients ready at 25 to 28. So the takeover alone uses up the target, before any backlog. The largest step reads four entries that the new owner
had probably held as a follower, and discarded. Keeping them is not built.

**A kill is slower here:** 144 and 165 ms on a quiet host, and 130 to 176 ms in eight other runs. In two traces, 100 to 120 ms passed before the followers lost
their connections, against 40 to 65 ms on the earlier machine. I guessed the heap's small pages again. But generational Shenandoah with huge pages
enabled stalled for 145 and 163 ms, and had a higher p50. The cause is unknown, and the older commit was not run on this machine.

## Clients of a silent broker

At venue peak, an owner's loss of power stalled writes for 590 to 660 ms, although its successor served after about 230 ms. The rest was the clients' idle timeout of 400 ms, and their backlog.
A shorter idle timeout would break connections over long links, and close them at every pause. So a client keeps the connection, but leaves a broker that has been silent for half of that
timeout, which is when the controllers replace it. It stays if all brokers are silent. In simulation, all writes then commit within 300 ms of the pause. One run at venue peak with TLS stalled for 373 ms.

A kill at venue peak stalled for 190 to 285 ms. In the run with 285 ms, the clients saw the reset after 23 ms, the controllers assigned the stream at 30 ms, and its new segment
was in the chain at 61 ms. The rest is probably the backlog: the zone's other broker then follows every stream, and is saturated.

## A graceful stop at the venue's peak

One trace with TLS, in ms after the new owner had its epoch: fence answered at 4, tail read at 6, new segment synced at 10, chain committed at about 18, and the first clients ready at 22.
No step waited for a timer. The longest stall was 59 ms, and the rest belonged to the stopping broker's clients. Their loops spent 14 to 30 ms in their first disconnect, linking lambdas and codecs.
So the client's warm-up now plays two stops. Its gain is not measured by itself. The stop of another owner stalled for 63 ms in a quiet run before that change.

With one group and 48 streams, a trace showed a second stall. The stopping broker applies an update to 32 streams in an iteration, and checked only at the next update or tick whether it was drained.
By then it served its clients again as a follower, and they retransmitted twice. It now decides from the metadata.

A kill still loses 60 ms before the kernel closes the sockets. Writing the new segment before the old owner stops would save about 15 ms of a handover, and is not built.

## An upgrade from 0.4.0 under load

One run of `scripts/test-upgrade --from` 0.4.0 had `upgrade.yaml` at 30,000 records/s on 48 streams, TLS, emulated syncs and no warm-up. **It failed:** the host lost 5.5 cores to steal time, and only 24 of the 27 restarts fit in its 130 s.
No order was rejected, no error reported an ended epoch, and the history had no violation. Cells are the longest ack latency during each node's restart, in ms.

| Step | Controllers | Targets | Brokers |
|---|---|---|---|
| Upgrade | 105, 107, 246 | 117, 129, 194 | 149, 255, 308 |
| Rollback | 183, 67, 62 | 131, 104, 64 | 88, 198, 269 |
| Second upgrade | 145, 77, 66 | 88, 85, 57 | Not reached |

Even a controller's restart, which is off the append path, exceeded 100 ms, so the run mostly measures the host and cold JVMs. The last broker of each step was the worst: its successors had just started without a warm-up.
The only rate at which the limit has held is that of [`upgrade-small.yaml`](schema-versions.md). A run with warm-up on a quiet host, and one with both builds new, were not made.
