# 1,000 readers of one stream

## Problem

In the research's simulation of 16 groups, 3 of 48 brokers sent all 100,000 deliveries, and one of those also ordered the stream. A reader with its own connection costs a socket write for each commit, which is
about 16 µs through the rig. So 333 readers make each iteration of the owner 5 ms long, and an acknowledgement waits for two of them.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Who moves | Every reader spreads by a hash | A single matcher would leave the owner, and a broker of another group would copy each stream. |
| | An option of the reader | Nobody would set it before the first incident. |
| | **The broker marks the subscriptions beyond 16 connections** | Chosen. A stream with few readers is unchanged. |
| Who stays | The first readers | A matcher that restarts comes last. |
| | Each client that has a producer of the stream | Gateways that read their own fills would all stay. |
| | **Each client that has used a cursor** | Chosen. A latency-critical reader without outputs can only call `enableHalting` on some producer. |
| Where to | Brokers that only follow, fed in a tree | The research estimated 2,000 lines. |
| | **Up to four brokers of the reader's zone, by a rendezvous hash** | Chosen. Each copies the stream from its zone's target, which bounds the number. |
| When | Each commit at once | The followers acknowledge their zones' producers, so they would only inherit the owner's problem. |
| | **In turn, 16 readers in each millisecond** | Chosen. It trades those readers' latency for everybody's acknowledgements. |

My first limit was 8 connections. A reader has two for a moment, when it moves from the connection for catch-up reads to the one for the tail, so five readers could count as a crowd.

A tick reports the stream's end to each reader that is behind. Nearly all spread readers are, while they wait for their turn, so that would have been one burst of writes every 25 ms. They now count as behind only after their turn.

## The rig

Each reader is a client with its own thread and 18 connections, and wakes about 350 times a second.

| Run of `many-readers.yaml`, at a load average of over 100 | Result |
|---|---|
| All readers open at once | 12,000 handshakes timed out again and again, and two zones never connected. |
| Opens 20 ms apart, and the readers' processes in the idle scheduling class | They got 0.85 cores each beside the host's other work, and the setup timed out. |
| A low priority instead, and 1,000 orders/s with an output for each | No rejection and no violation. The readers' processes could not take 2 million entries a second, and lagged by 3.7 s. The brokers' loops used 0.5 to 0.8 cores, and ack p99 was 70 ms with 87 cores of run-queue wait. The workload now has a quarter of that rate. |

## The product or the rig

On a quiet host, ack p99 was 6.4 to 7.8 ms, read p50 20 ms, and read p99 531 to 818 ms. The three reader processes used 14.6 cores, and their threads waited for 127 more. A client costs about 0.012 cores, two thirds of it in wake-ups and system calls.

| Experiment | Result |
|---|---|
| The readers at nice 10, on the five cores of each zone that no server has to itself. I guessed that Linux wakes threads of the idle class on cores that already run such threads. | Worse: they saturated those cores, and read p99 was 18 s. Commits "Keep the rig's many readers out of the idle scheduling class", and the next. |
| `ThousandReadersTest`: each reader has its own simulated machine, and a broker's socket call costs 18 µs, which gives the real runs' 0.65 to 0.9 cores | No reader is ever over 52 ms behind, including a poll interval of 10 ms. The slowest acknowledgement takes 6 ms. |
| The same with 35 µs | The broker with 334 readers is saturated by their keepalives, and their lag grows: 440 ms after 0.7 s. |
| Also with a step that grows with the iterations | 240 ms, but the slowest acknowledgement takes 22 ms instead of 13, and nothing changes at 18 µs. Commits "Let a step of spread deliveries grow with the iterations", and the next. |

So the real p99 is the rig's, by the simulation; no real run has given each reader enough cores. But the product has little margin. The owner's zone has one other broker, which gets all 334 of its readers, and is then 0.9 cores busy.
