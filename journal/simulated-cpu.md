# A CPU cost in the simulation

## Problem

At the venue's peak, one broker's loss saturated another broker's loop, and the fallbacks kept it saturated. No seeded test could
show that: simulated code took no time. The one existing cost, `setCpuNanosPerByte`, delays only a loop's next iteration. Its clock
stands still and its output leaves at once, so a busy loop adds half an iteration to a message's delay instead of one and a half.

## Options

| Option | Result |
|---|---|
| Charge the thread's real CPU time to the loop | Used for a study of many streams. It includes the fixtures' work, and is not deterministic. |
| A fixed cost for each byte, message and socket call | Chosen. It omits work that causes no message, such as a timer that visits every stream. |
| Simulate the real rate of 300 MB/s | Not tried: the simulated object store would hold 6 GB after 20 s. |

## The costs

These come from an account of the peak with TLS at 6385c03d, with every loop paced to a period of 1.5 ms.

| Cost | Value | Source |
|---|---|---|
| A byte in or out | 0.75 ns | Six brokers use 2.3 marginal cores for 2.93 GB/s (0.78 ns). Six targets use 1.1 for 1.67 GB/s (0.66 ns). |
| A socket call | 10 µs | A write and its read take 16 µs through the rig, plus TLS. |
| A message | 2 µs | An estimate: the rest of a broker's fixed 0.5 ms for each iteration. |

`PeakCluster` lets one byte stand for 25, and scales the cache, the send queues and `BrokerTuning` alike. The product's other
constants, such as the clients' windows, are not scaled.

| At the peak, for each byte that clients append | Real | Simulated |
|---|---|---|
| Broker to target | 3.1 | 3.1 |
| Target to broker | 2.1 | 2.2 |
| Broker to client | 2.1 | 2.1 |
| Broker to broker | 0.45 | 0.72 |

The simulated brokers are 47 to 77% busy at the peak, and the hot owner's `LoopMonitor` shows 0.12 ms. At three times the peak it
reports saturation. The real owner of one hot stream saturates at 2.45 times.

## The time limit of a read

A real loop stops reading a connection after 15 ms. The simulation did not, so a broker that was five times slower had an iteration that outlasted its heartbeats' timeout, and was declared down.
After unrelated changes had shifted the traces, that failed `SlowBrokerTest.drainsNoBrokerSoonAfterAnotherNodeHasFailed`, and `PeakFailureTest` with all servers slow had 64 unknown writes.
The simulated connection now has the same limit, and both tests pass with their seeds and limits unchanged. The second test was marginal across seeds before, and its other seeds were not run with the limit.
