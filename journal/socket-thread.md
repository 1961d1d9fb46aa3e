# Socket threads

## The first design: one thread for the dialed sockets

**Problem.** With TLS, system calls and encryption are about two thirds of a broker's loop. That limits one stream, and it makes [bursts drain slowly](hop-trace.md#the-trace).

| Option | Verdict |
|---|---|
| A helper that encrypts and writes only large flushes, outside Netty | Not built. It could write to a descriptor that the loop has closed and reused, and its TLS records could overtake the handler's. |
| The loop waits for such a helper at the end of its iteration | Not built. It gains at most 1.4 times, and a preempted helper stalls the loop. |
| **A second Netty loop runs the sockets that the broker dials** (prototype `ddc00fa`, then `9caaf34`) | Those carry the three copies, the relay and the forwards, which is about half of the work. The connection's state stays on the first loop. |

Input crosses as a copy, of which a connection has at most 1 MiB pending. Output crosses as Netty's ordinary write from another thread.

### Result

TLS, emulated syncs unless noted, single runs of 8 to 20 s. A broker has 4 cores for the hot stream, and 3 at venue peak. Only one of them is its own. Cells are ack p50 and p99 in ms, and steal time in cores.

| Workload | One thread | Two threads |
|---|---|---|
| `hot-stream.yaml`, real disk; prototype | 1.8, 4.1 (0.2) | 1.9, 5.0 (0.2) |
| At 1 | 2.9, 8.1 (2.4) | 2.3, 4.1 (0.2) |
| At 2 | 3.9, 12.3 (3.6) | 2.7, 7.5 (1.1) |
| At 4, which is 1.6 million records/s; prototype | 11.7, 27.2 (0.1) | 3.0, 8.7 (0.0) |
| At 4 | 10.5, 27.9 (2.0) | 3.5, 11.4 (0.4) |
| `venue-peak.yaml`; prototype | 3.8, 8.5 (0.2) | 5.0, 16.8 (0.6) |

The second and third rows show nothing: they differ in steal time, and the single thread was [pinned and did not poll](hop-trace.md#placement). At 4, one thread also leaves the outputs 1.2 to 1.4 s behind, against 20 to 34 ms. At 1, the second thread costs about one core in all, and perhaps 0.9 ms of p99.

**Without a core for it, the thread is harmful.** It competes with the uploads and compilers, and after a broker's kill at venue peak the prototype rejected 57,713 orders, where one thread rejected none.
So a broker has it only with more than 4 cores. The rig's 32 cores give no broker that many, so its figures are those of one thread;
`ORDERBUS_JAVA_OPTS=-XX:ActiveProcessorCount=5` selects two. Venue peak on machines where each broker has the cores is not measured.

### What a review found

The reviewer was a model. A close could overtake a write, and a failed dial rotated the host's addresses only after the redial; both are fixed, as are [two more](bugs/socket-thread-pause.md).

## The second design: sockets move with their load

**Problem.** With TLS, `hot-steps.yaml` passed only step 1 and collapsed at step 4, with 5.6 of 32 cores in use. The rig gives that broker 4 cores, so it had no socket thread.
At step 4, the owner's loop spent 24% in routing and the receiver's TCP input, 20% in BoringSSL, 20% in send and receive, 12% in copies and checksums, and 21% in Java.
A target's loop was half idle, a follower's a third, and no client loop was above 40%.

| Option | Verdict |
|---|---|
| The first design on fewer cores | It never takes an accepted socket, so the readers stay on the loop and a target gains nothing. One thread would also become the new limit. A light load pays two wake-ups for each hop. |
| Each connection gets a thread when it opens | Nobody knows then which connections will be busy, and a light load still pays. |
| **Every socket starts on the loop, and moves by its measured bytes** | Chosen. Netty can deregister a channel and register it with another loop. Handshakes and refusals now always run on the loop. |

The loop may have two writes of a socket in flight. With one, the thread would idle while its confirmation waits for the loop. An iteration takes at most the read limit of a socket from
its thread, so the limits divide a saturated loop as before. The balancer counts bytes and not CPU time, because a thread that batches is busy at any load.

The prototype is the commit "Prototype socket threads with run-time switches". One run went through the variants for 4 s each, on an idle machine with TLS and emulated syncs, before targets forwarded entries.
Steal time was 0 to 0.6 cores. Cells are ack p50 and p99 in ms, of one phase each, so differences of 2 ms mean nothing.

| `hot-steps.yaml`, 4 cores for each server | Step 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| No socket thread | 5.0, 13.0 | 8.1, 18.8 | 146, 267 | |
| Two in each broker | 3.2, 8.3 | 4.1, 11.3 | 6.5, 15.2 | |
| The same, with each thread pinned to a core | | 3.8, 8.4 | 6.2, 15.5 | 6.4, 14.2 |
| Pinned, and the socket threads poll | | | 5.4, 14.8 | |
| Pinned, and the loop's period is at least 200 µs | | | 5.5, 13.3 | |
| Three in each broker, pinned | | | 4.9, 13.4 | |
| Two in each broker and one in each target; pinned | | | 5.2, 14.1; 4.6, 14.4 | Pinned: 8.8, 57 |

| `venue-peak.yaml`, 3 cores for each server, of which 2 are shared | 1 times | 1.5 times | 2 times |
|---|---|---|---|
| No socket thread | 5.9 to 6.6, 14.6 to 19.6 | 11.4, 36.7 | 32, 208; 11,516 rejected |
| One in each broker, pinned to a shared core | 6.2, 13.1 | 128,056 rejected | 567,231 rejected |

**So three cores get no socket thread.** There it takes the cores of the uploads. Readers were then up to 10 s late, probably because offload fell behind the tail cache.

### With forwarding

Once targets forwarded entries, a second run had these results at step 4, at 0.1 to 0.8 cores of steal time. Its host may have been slower than the first run's. No phase rejected an order, and step 6 had 11.8 and 37 ms.

| Socket threads of a broker, a target | Variant | Ack p50, p99, ms |
|---|---|---|
| 2, 2 | The default then, in two phases | 8.5, 25.1; 7.4, 17.6 |
| 2, 0 | | 6.8, 18.7 |
| 1, 2 | | 7.9, 20.4 |
| 3, 3 | | 7.9, 17.6 |
| 1, 2 | Each thread pinned to a core of its own | **5.9, 12.1** |
| 2, 2 | Pinned, so that two threads share one core | 6.3, 28.6 |
| 2, 2 | A loop's period is at least 200 µs | 6.9, 15.8 |
| 2, 2 | The loops do not poll | 9.2, 27.2 |
| 2, 2 | Read limits are 8 times as high | 7.7, 21.5 |
| 2, 2 | A client's period is at least 400 µs | 7.4, 18.7 |
| 2, 2 | The balancer also counts calls, and moves more sockets | 7.2, 28.1 |

**The zone's 5 server cores are now the limit.** The owner used 2.5 of them with its uploads, and its target 1.0. Their busy threads waited 1.8 cores for a CPU. Pinning helps only if no two threads get the same core,
and two processes with overlapping cores cannot know that, so it is not a default.

Two changes followed. Their effect together is not measured here.

- **Read-ahead.** The slowest hop was a follower's appends to the owner, with a p99 of 23 and 40 ms, where the owner's iterations had 4 and 2 ms. A socket thread read one limit of 256 KiB in each of its
  own iterations, which include its large writes. I take that for the cause. It now reads up to 2 MiB ahead, and the loop still takes one limit in each iteration.
- **A period of 200 µs** while socket threads are in use. It had the second-best p99 in this run, and the best at step 4 in the first.

The trace also showed entries or probes from the owner to the remote targets, with a p99 of 9 to 14 ms. So the owner may have left forwarding in bursts, which adds load where it is short.

### Saturation

`LoopMonitor` measured only how late a timer runs. Socket threads keep a saturated broker's iterations short, and so does the read limit when one stream has few connections. The monitor
now also counts a probe's wait for each socket thread, and the time for which every iteration has left appends unread. The simulation models neither.

Whether the read limit [cost one stream 15%](collapse.md) of its rate beyond saturation was not isolated: the run for it did not fit. With socket threads, step 6 rejected nothing in a phase of 4 s, where 0.3.0 rejected 991,632 orders in 5 s.

### What is left

[Later work](hot-stream.md) covers the first two steps, and pinning.

| Step | Reason |
|---|---|
| Pass an entry's bytes to the socket thread without a copy | Encoding is 12 to 21% of the owner's loop. The codec would have to know which buffers are immutable. A third of it was the growth of buffers, which is fixed. |
| No forwarding while the owner has socket threads | The zone's cores then do the same sends, plus one more receive. The two runs above cannot be compared, so this is a guess. |
| Return the sockets when their threads wait for cores | A process trusts its core count at startup. Servers that share 4 or more saturated cores pay for hand-offs that gain nothing. |
| Paced socket threads on 3 cores | A socket thread that batches takes a whole core at any load, which may be why it starved the uploads. |
