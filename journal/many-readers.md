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
