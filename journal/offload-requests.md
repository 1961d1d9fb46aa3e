# The requests of offload

**Problem.** In 0.3.0, an object cost 5.4 writes and 1.5 listings. A request took [5 ms of CPU time](upload-cost.md#writes-without-the-sdks-pipeline), and a prototype that confirmed every 2 s saved 0.56 cores at the peak.
With AWS's limit of 3,500 writes a second scaled to 96 quiet streams, attempts tripled, offload lagged by 48 s, and 342 temporary copies and 640 markers remained for good.
Generation markers also accumulated without any fault, with 12 brokers. The goal was 1.2 requests for each object, with the same guarantees.

## What a confirmation must cost

The plan was one manifest for each broker and round, in place of each stream's markers. That cannot reach the goal.

1. One endpoint may lead to two servers, and no response to a PUT identifies its server. So some later response must show the object, together with a key that only the right server has.
2. Only a listing shows two keys, and it covers one range of keys. Between the newest objects of two streams is the whole history of one of them.
3. So each confirmation needs a listing for each stream, and a new key in that range, which must be deleted again. A manifest that names the object proves nothing about it.

That is three requests, and the watermark marker adds two. With K objects in a confirmation, an object costs 1 + 5/K requests, or 1 + 3/K with a manifest. A quiet stream uploads every 5 s, so
1.2 needs a watermark that lags by 125 s, or by 75 s. The status calls 20 s a stall, the targets must hold the difference, and a new owner uploads it again.

| Option | Requests for a quiet object | Why not |
|---|---|---|
| A manifest | 4 instead of 6 | It is a second stored format, beside the markers that feature level 3 still needs. A dead broker's manifest can be deleted only when each of its streams has a later one. Not built. |
| The temporary copy is also the marker | 4 | The marker would be under the stream's prefix, and so be lost together with the objects whose loss it must show. |
| `DeleteObjects` for a round's keys | 4 | AWS does not bill deletions, and as far as I know counts each key against its limit. Not built. |
| Keys that start with a time window, and then the stream | About 1.0 | One listing then shows a whole round. But finding an offset is no longer one listing, which changes every reader, sweep and tool. It is the way to the goal. |
| Trust the PUT | 1.0, and a manifest | It withdraws the promise about two servers behind one endpoint. |

## Rounds

`ConfirmationScheduler` raises K where that is cheap. The figures are all requests of the simulation in `OffloadRequestTest`, for each object, on three brokers.

| Load | Each stream by itself | In rounds |
|---|---|---|
| 24 streams of 20 objects a second | 2.04 | 1.16 |
| 600 quiet streams | 6.63 | 3.73 |

A fixed interval of 2 s was the prototype. It would fail `BacklogReadTest`, whose one stream needs its watermark within 900 ms, so the interval follows the round's size. A WAL that is nearly full overrides it.

## SlowDown

Each request retried by itself, within 1.6 s, so a refusal added attempts. `RequestPool` halves its threads after a timeout, but one thread still sends 50 requests a second, and there are three pools of writes.
The SDK's adaptive retry mode has a rate limiter, but writes no longer use its pipeline. `WritePacer` spaces all writes of a process, at the rate that the server accepts. 

A server can also refuse a fixed share of the writes at any rate, and my first versions starved offload then. A model tester's mock, with 8 uploads in flight and 50 ms for each, gave these objects a second.
0.3.0 stored 117 to 131 at 5%.

| Version | 1% refused | 5% | 10% | 20% |
|---|---|---|---|---|
| Times 0.7 in each second with a refusal | 20 to 29 | 11 to 13 | | |
| The same, from a refused share of 15% on | 103 to 149 | 94 to 142 | 14 to 23 | 9 to 10 |
| 95% of the accepted rate, at most every 10 s | | 115 to 144 | 32 to 135 | 13 to 52 |
| **The same, from 8 refusals a second on, instead of 3** | | 123 to 140 | 116 to 131 | 64 to 104 |

The cost is more refusals under a hard limit: the bound of `WritePacerTest` rose from 5% to 25% of the accepted writes. A fixed share above a quarter still lowers the rate step by step.
Reads have a separate limit in S3, and are not paced.

## Leftover keys

| Key | Why it remained | Now |
|---|---|---|
| A temporary copy or an old watermark marker | Its one deletion had failed | `LeftoverKeys` repeats it |
| The same, after a crash | Nothing listed it | The scan of the history passes on copies that are a minute old. A new owner lists the markers once, at its first advance. |
| Generation markers | Each broker deleted all brokers' markers, one at a time and in the same order | Each deletes its own, and lists the others one interval later |

`LeftoverKeyTest` has a case for each row, and each failed before. Nine brokers had left 1,799 generation markers after two minutes.

## On real processes

The run with 96 quiet streams and 82 writes a second now had a lag of at most 19.8 s, 275 refusals in 60 s, and no change of owner. It left no temporary copy, and one marker for each stream. That is one run, on a loaded machine, with the first version of the pacer. Without the limit, an object cost 6.8 requests, as before: so few streams gain nothing from rounds.

**The last version of the pacer failed that run:** a lag of 38 s against a limit of 30, and 2,153 refusals. I had expected a lower rate to raise K by itself, but the rounds kept their 2 s, so the demand
stayed at 95 writes a second. Rounds now last up to 8 s after a `SlowDown`. `OffloadRequestTest.confirmsLessOftenAfterSlowDown` shows the lower demand.
With that, the run had a lag of 17.0 s and 1,233 refusals. The load average was 11, against 50 in the failed run, so the two do not isolate the change.
