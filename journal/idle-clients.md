# Idle clients, producers and routes

## Problem

At 6385c03d, each client kept one to three connections to every broker, each with 50 packets a second. One cost a broker's loop 0.37 ms a second.

| Idle clients | 0 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| A follower's loop, cores | 0.21 | 0.50 | 0.63 | 0.95 |
| Another client's ack p99, ms | 4 | 9 | 36 | 87 |

A client also ticked every producer and reader each 10 ms, which is 24 million ticks a second for 240,000 producers. It looked up each route every 3 to 15 s, which was
derived to be 270 MB/s at 50 groups. After a restart of all brokers, 150 clients that redialed every 160 ms had 232 of 1,350 connections after 65 s.

## Links

| Option | Verdict, by reasoning |
|---|---|
| Close unused connections | A failover would wait for TLS handshakes, when the brokers are busiest. |
| Standby only for links without a session | An idle producer would keep the full cost, and gateways are idle at night. |
| Standby for every link without traffic | A reader would not notice a dead broker for 40 s, and a write into a dead connection would be unknown instead of rejected. |
| **Standby unless a reader or a write needs the link, and a ping before the first write** | Chosen. It costs that write one round trip. |

Links beyond a route's first six dial only after 1 s without success, so that an ordinary failover causes no handshakes. Unused links redial 32 times more slowly.
A tail reader's connection still has its full cost.

My first version required the result `Done` for the ping. The warm-up's stub answers `UNAVAILABLE`, so the warm-up would have sent nothing. 70 client tests failed for the same reason, which showed it.

A producer's heartbeat against eviction arrived with another change, every 20 s. It made no producer idle any more, and no test noticed, so one now counts the ticked producers.
It would also have kept a link active for a tenth of the time. Now the link returns to standby once its ping is answered.

A dead connection in standby counted as a client that waits for events, which lets an unreachable owner end sessions. Only active connections count now.

## Ticks

Deadlines for each rule would have touched every timer of the producer. Instead, an idle producer or reader gets one tick a second, and any message, write or link change resumes its ticks.
A rule that I forgot is then late by a second, and not lost. A silent link has no event, so the client's tick checks the links, and resumes all ticks when one turns silent.

The client's own tick still woke its thread 100 times a second, which is 500,000 wake-ups for the 5,001 clients of `idle-clients.yaml`. That workload never finished connecting, and this was my
unchecked suspect. The commit "Let an idle client's thread sleep" (45e28f91) skipped the idle ticks, and a later one reverts it. It was not measured on real processes, and with it two simulation tests failed, probably
from shifted random latencies: `BacklogReadTest.watermarkLagFallsBelow900MillisUnderLoad`, and `LoadIsolationTest.rejectsOverloadFairlyWithoutChangeOfOwner` with 17.3 MB against 16.8.

That change has returned; see [the next section](#5000-clients-with-tls).

## 5,000 clients with TLS

`idle-clients.yaml` had several causes, each of which hid the next. All runs shared their host with other work, at a load average of 60 to 130 before they began.

| Run | Observation | Change |
|---|---|---|
| By reading | Each client zeroed a ring of 8 MiB and counted 24 MiB, which is 40 GB for a process. Its thread woke 100 times a second. | Small buffers after 32 clients of a process, and the sleeping tick |
| 1 | The clients connected, at 0.2 cores for each process. Then the rig opened all their producers at once. An open keeps a link out of standby for 2 s, so thousands were active, and their threads took 16 cores. | The rig spaces the opens. This is no gain of the product. |
| 2 | All opened, and a process of 1,667 idle clients took 0.3 to 0.4 cores. A timer of 100 ms for each producer's connection was about 5% of a broker's samples. | That timer stops in standby. |
| 2 | After the restart, the brokers' loops stayed at 0.95 cores, and 32% of the orders were rejected. Each lost session activated its link, the heartbeats woke 250 producers a second for 5 s each, and a timeout then kept a link active for a minute. | A dormant producer sends nothing on a closed link, and restores its session without leaving standby. |
| 3 | The same collapse. Each heartbeat without a session still made a client dial three brokers for 5 s, which was 4.5 cores for each process by calculation. | Heartbeats no longer end the dormancy. |
| 4 | Even the busy stream's clients never returned, although its owner served 12 s after the restart. A test then showed that Netty's epoll transport accepts one socket in each iteration. So a slow loop met only sockets that had timed out in the kernel's queue. | An iteration accepts all, and greets the newest. |
| 5 | No return either, and 22 epochs. The brokers' loops got 37% of the time that they were runnable, and their compilers 8%. I had let the 5,000 client threads use the servers' cores at nice 10, which is the compilers' priority. | Those threads get only idle cores, and an iteration starts 4 handshakes instead of 16. Not run since. |

My first dormant producer started no session at all. That failed two tests for good reasons: after a move it kept its old broker copying the stream, and a producer that had just lost its session never found the only working broker.
So it follows a route change, and becomes dormant for the first time only with a session.

## Routes

The broker that serves a session reports a new owner, generation or deletion, and any change of a broker. The report carries only a metadata version, and the client looks up the route until it has that version.
Pushing whole routes would send 20,000 of them to each client at a broker's failure. A route that nothing uses for a minute is dropped, since the number of routes lengthens the failover delays.

`ThrottledZoneTest` failed after the change of the links, with 186 of 200 writes. The timing had shifted, and showed an old weakness. While an owner stalls, a producer demotes its own healthy broker for 3 s, and can
stay on the throttled one after the handover. A report of a new owner now ends those demotions.

## Result

In the simulation, with 12 brokers, an idle client with a producer causes fewer than 12 frames a second. One active connection causes 80.

On real processes without TLS, 5,000 clients each queried a stream once, and then kept a connection to each of three brokers. The machine had a load average of over 100.

| | Each broker's loop, cores |
|---|---|
| No clients | 0.109 to 0.113 |
| 5,000 idle clients | 0.119 to 0.125 |

All brokers were then killed and started. The 15,000 connections had returned 5.1 s after the brokers were writable in one run, and 10.5 s in another.
In the second, every client's next request succeeded. The first run's script misread those results, and measured 0.22 to 0.25 cores while the clients were still starting.
