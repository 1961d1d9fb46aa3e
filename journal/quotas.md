# Quotas and the client list

**Problem.** In a trial as a new user, `gateway-7` flooded a shard with 50,000 records/s. Its name was in no metric, status or log, and the only control was to remove all its rights.

## Where the limit applies

The plan was a cap on the fair share that flow control already uses. That share only enters a limit on the *backlog*, and a stream that acknowledges in 3 ms has no backlog at any rate.
So the cap needs a token bucket. The existing paths carry its effect: the gate that refuses a write, `ProducerSuspended`, and a subscription's pause.

| Option | Verdict |
|---|---|
| Pace the batches in `ProducerQueues`, and let admission find the rate | Not built. To the client, that is a sudden loss of capacity, and a loss of over half makes [accepted writes unknown](bugs/overload-fails-accepted-writes.md). The accepted ones would also wait 300 ms. |
| Only the client limits itself | Not enough: a client of 0.3.0 knows no quota. |
| **The client obeys a stated rate. The broker suspends one that does not, and still takes what is in flight.** | Chosen. A transmitted write never waits for the quota, and a suspended client rejects its queued writes truthfully. |

## One quota for the cluster

| Option | Verdict |
|---|---|
| A quota for each broker | Not built. A gateway uses one broker of each group, so its limit would depend on the placement of streams, and a failover would grant a new burst. |
| Divide the rate among brokers by demand | Not built. It needs an allocator, and a broker that takes over has no part at first. |
| **Each broker has a copy of the bucket, and broadcasts its charges** | Chosen. Nothing has to fail over. A report follows each 50 ms of the rate, so a client at a tenth of its quota causes two a second. |

The reports go to all brokers, so their number grows with the square of the brokers that have a busy client with a quota. That is not measured beyond six brokers.
A lost report leaves one copy too generous by its size, until that bucket is full.

The burst is 2 s, because the writes of a stall of 1.5 s arrive together, and a client below its quota must not be refused for them.
A removed quota stays as a row, since metadata updates are deltas, and a delayed command must not bring it back. One versioned table would need no such rows, but would be sent whole for each change.

## What a replay is

The scheduler's class depends on the size of the tail cache, which an operator cannot predict, and a small stream is wholly cached. So the quota uses the entry's age.

## Measurements

One run of 24 s on real processes with TLS, on a busy machine. Each client had its own name and one producer of 200-byte records. Their broker was killed after 12 s.

| Client | Offered, kB/s | Quota | Committed in each second after the burst | Longest latency in a second | Rejected | Unknown |
|---|---|---|---|---|---|---|
| 0.4.0 | 1,000 | None | 996 to 1,005 | 4 to 33 ms; 143 at the kill | 0 | 0 |
| 0.4.0 | 5,000 | 500 | 491 to 501 | 4 to 17 ms; 143 at the kill | 0 | 0 |
| 0.3.0 | 1,000 | 500 | 436 to 546 | 285 to 459 ms | 0 | 0 |
| 0.3.0 | 5,000 | 500 | 436 to 546 | 321 to 453 ms; 1,044 at first | 116 kB, at first | 0 |
| 0.3.0 | 150 | 50 | 17 to 64 | 269 to 1,006 ms | 0 | 0 |

The rest of each excess met `BACKPRESSURE`. So a client of 0.3.0 settles by itself, but a sudden flood costs it some rejected writes and its epoch.

`QuotaTest` stands in for that client with the current one at wire version 3. Its first version also required `BACKPRESSURE`, and failed at twice the quota: the current admission takes suspensions of 400 ms for stalls, so the excess was rejected after 1.1 s.
No release has that combination, so I removed the assertion. **No test in the repository runs the real client of 0.3.0 under a quota.**

## The list

A row is a name and an address, because a client has several connections to each broker, and the wire has no id of a process.
The client library asks for each broker's pages of 256 through any broker, so it opens no further connections, and `AdminQueue` bounds the cost.
Without a quota, a batch costs one addition and two null checks more. Rates come from one pass over the clients each second.

## The fair share's known issue stays open

`refusesNoProducerSlightlyBelowItsShare` has eight cases, of which five refuse a slow producer. At the trigger, the stated share was 252 to 325 kB/s, where an equal one is 333.

| Margin on the share before a producer is overloaded | Cases that refuse | Unknown writes in the case of a surge to 4.3 times the capacity |
|---|---|---|
| None (kept) | 5 | 644 |
| 25% | 1 | 1,300 |
| 25% while the producer commits under three quarters of the share | 3 | 1,300 |

Neither closes the issue, and both fail more accepted writes. The cause is that the queue is in front of the disks and first in, first out: the slow producers committed 77 to 167 kB/s there.
