# Client

Figures are from a 32-core VM that other builds kept at a load average of 23 to 29. The allocation counts are exact; the
latencies are single runs, and show only orders of magnitude.

## Handing records to the event loop

The constraints pull apart. A process has several hundred producers, so an idle one must be small. One producer at
200,000/s must hold a 1 s failover, which is 49 MB. A record can be 1 MiB. No lock and no allocation per record.

| Option | Verdict |
|---|---|
| A fixed ring per producer | Not built: 64 MiB times several hundred. |
| One large ring per client, in which writes stay until they are acknowledged | Not built: one suspended stream would block the space of all others. |
| Linked chunks per producer, filled by application threads | Not built: several writers and a concurrent close need safe reclamation of pooled memory. |
| One 8 MiB ring per client, emptied at once into per-producer chunks that only the loop touches | Chosen. It costs one more copy. |

The ring is hand-written because Agrona needs a JVM flag, and JCTools queues hold objects. The garbage collector frees
it, so a thread that appends during a close cannot touch freed memory. One atomic word per producer holds both its
queued bytes and its closed bit, so a close knows exactly which writes it still has to answer.

### Allocation

`LoopbackTest` reads each thread's allocation counter, on JDK 25 with no flag, so Netty does not use `Unsafe`.

| Thread | Variant | Bytes per record |
|---|---|---|
| appending | The loop's task queue is a `ConcurrentLinkedQueue` | 24 (120,000 for 5,000) |
| appending | `MpscUnboundedAtomicArrayQueue` | 0 |
| event loop | Copy with `writeBytes(ByteBuf, index, length)` | 64.6 (32,318,440 for 500,000) |
| event loop | Copy from `internalNioBuffer` | 0.62 (311,536 for 500,000) |

The wake-up flag does not hide the queue node: at a low rate every record finds the loop asleep. The 0.62 bytes are per
message and per chunk, measured with bursts of 10,000 records. With one record per message that cost is not amortized.

## Rejecting the writes behind a failure

Emptying the producer's queue is not enough, because later writes can still be in the ring. So each write carries a
generation, and a failure invalidates it.

The first idea for resuming a halted producer was a future that the loop completes. It is wrong: the application keeps
appending outputs of its old state until it sees the future, and those that follow the completion would commit after a
gap. A second resume, one per rejection callback, would also return a stale cursor and duplicate outputs. `tryResume`
runs on the appending thread and succeeds once, so the new generation and the rewind are one step.

Halting first depended on a stored cursor too. The `produce` command showed that to be wrong: it is a property of the
instance, not of the name.

When one write expires, all of the producer's writes get their first result, also those with time left. Results must be
in send order, and the queued ones cannot be rejected before the transmitted ones are answered. A write that never left
the client would not need a new epoch, but one recovery path is easier to trust than two.

## Identity of a write across a crash

Sequences are assigned at transmission, so an append cannot return one. Deriving it by counting breaks at the first
rejection. `handleTransmit` gives it before the bytes leave the process.

## Choosing brokers

- Attaching makes a broker follow the stream. Attaching to all of them after 100 ms would add that load during every
  slow takeover, so they are added one every 50 ms.
- Attaching again to a ready broker that acknowledges nothing gets `ProducerReady` at once, and nothing changes. So that
  broker is also ranked last for 3 s. The timeout doubles, so that a long search for missed acknowledgements can finish.
- A session that waits on a cut-off preferred broker would replay the whole outage when that broker returns. It is
  restarted every second, but only while another session makes progress.
- `OVERLOADED` keeps the broker selected. Moving would evade the fair share.

## Runs against real processes

A local cluster, the client on Java 17 with no flag, one producer at 200,000 records/s of 200 bytes for 12 s, and a
reader. In every run, each committed offset held the record that was acknowledged with it, in send order.

| Fault | Rejected | Unknown | Backpressure | Longest latency after the first 5 s |
|---|---|---|---|---|
| Owner killed | 0 | 0 | none | 231 ms |
| Owner paused for 2 s | 0 | 0 | none | 695 ms |
| Two of three targets paused for 3 s | 550,072 | 10,223 | yes | resumed by itself |
| None, on a cluster that had just started | 275,036 | 10,452 | yes | 1,101 ms |

The last row was unexpected. Its reason was `OVERLOADED`: acknowledgements kept coming, but too slowly. The 2 MiB window
holds about 10,000 such records, so it sustains 200,000/s only while a round trip takes under 50 ms. Two further runs
on another new cluster rejected nothing, but their median from transmission to acknowledgement was 45 and 49 ms in the
first second, and 3 to 7 ms from the third. So the likely cause is cold JVMs on a saturated machine; it is not proven.

That run also shows a limit. Backpressure is by bytes, so under sustained overload a producer can reach its deadline
before or just as its queue fills, and then gets a burst of rejections and unknowns. Admission by expected queueing delay
would be smoother, but it must not fire while a backlog drains after a failover. [overload.md](overload.md) continues from here.

`RandomFaultTest` passed 1,000 seeds (`-Dorderbus.seedCount=1000`); the build runs 30.
