# Transport: one Netty thread, one read and one write per connection per iteration

## Problem

An acknowledgement crosses several hops, and at peak most batches hold one record. A system call per message would
bound throughput, and a linger timer would add latency. Failure detection must not depend on TCP retransmission, and a
paused process must not blame its peers.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| epoll, with NIO where it is unavailable | io_uring had the same loopback round trip in the library trial: p50 101–111 µs against 96–112 µs. |
| An iteration reads, runs timers, tasks and deferred tasks, and then writes | Flushing in `send` costs a system call per message. |
| Its own task queue, drained only up to the tasks present when draining starts | Netty keeps draining its queue for a time quantum, so a task that resubmits itself would delay input. |
| `send` encodes into the connection's pooled direct buffer | A Netty write per message allocates a buffer and a promise for each. |
| One write in flight; later frames accumulate behind it | With a write per iteration, a stalled peer would pin a mostly empty buffer for each, so the 128 MiB limit on queued bytes would not bound memory. |
| All connections read into one 256 KiB buffer, once each per iteration; only a frame that spans reads is copied | A cumulating decoder allocates per read, and by default Netty reads a busy socket up to 16 times before the next. The cost is that a handler must not retain a received buffer, which is checked after every frame. |
| Silence is counted in 20 ms timer ticks | Comparing clock values would time out every peer after a pause of this process. |
| A timeout resets the socket | After an ordinary close, the kernel can deliver stale bytes when a partition heals. |
| `close` sends the reason, then discards input until the peer closes | Closing with unread input resets the socket, and a peer that is still sending can see a broken pipe instead of the reason. |
| Both ends send their handshake at once and check the other's | A request and a reply need an extra refusal message, in a format that every version understands. |

Only the first row was measured against its alternative. The others follow from the stated costs.

## Measurements

`EchoBenchmark`: 200-byte messages on loopback, closed loop, JDK 25, ZGC. Range of three runs on a shared 32-core
virtual machine with a load average of 7.

| Path | p50 | p99 | Round trips per second |
|---|---|---|---|
| Two blocking sockets (the floor) | 82–85 µs | 141–227 µs | 10,900–11,700 |
| Two runtimes, 1 message in flight | 95–99 µs | 211–265 µs | 9,400–10,000 |
| Two runtimes, 1,000 in flight | 388–412 µs | 633–992 µs | 2.2–2.4 million |

The runtime adds 10 to 17 µs to a round trip. Most of the floor is probably the wake-up of a sleeping virtual CPU, so
polling instead of sleeping is the next thing to try; it would cost a core per loop.

Under `strace -c`, 1,244,000 round trips with 100 in flight took 24,888 `sendto`, 24,885 `recvfrom` and 25,015
`epoll_pwait2` calls at both ends together: one of each per 100 messages.

## Idle connections

An idle connection sends a keepalive every 40 ms. With 600 idle connections, a loop used 37% of a core. The guess was
that one timer per connection, and so 30,000 timer runs per second, caused this. Commit bb52b74 shares each timer among 16
connections. Three alternating runs, with a load average of up to 45:

| Timers | 20 connections | 600 connections |
|---|---|---|
| One per connection | 2.8–3.4% | 35–42% |
| One per 16 connections | 2.7–3.0% | 34–41% |

The guess was wrong, and commit e54a811 removes the change. What remains is about 25 µs to send one keepalive and receive
another. A busy connection sends none. If brokers get hundreds of idle clients, the remedy is a longer keepalive
interval for peers whose idle timeout allows it.
