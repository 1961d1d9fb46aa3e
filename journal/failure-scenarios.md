# Failure scenarios as simulation tests

## Problem

Ordered logs have a known list of failures: partial partitions, lost fences, late requests, rolled-back disks, and so
on. Random simulation reaches some of them only rarely, and does not say which it reached. Several paths had never run,
`ChainRepair` among them. So each scenario became one scripted test, written by a model that had not written the product.

## Choices

- **Simulation, not processes.** A five-minute outage takes a few seconds, and a fault can follow one particular message
  (`MessageMonitor.waitForMessage`). The 84 cases take 46 s on one thread of a loaded machine. The cost: computation
  takes no time, so "on target" means only that the protocol does not wait.
- **A held request** is captured and later sent on a new connection. Delaying the packet proves nothing, because the
  broker has closed that connection before it arrives.
- **Counters near 2^31 and 2^32** start from a segment header that the test writes in the owner's name. The next
  takeover installs it like any checkpoint, so the product needs no switch.
- **Scaled down:** 12 producers on the main stream at 4 to 200 writes a second each, three producers on each other
  stream, and three producers where full 2 MiB windows are needed.

## Product bugs

No scenario found a safety violation. Three liveness bugs were fixed; the first two were suspected beforehand.

| Bug | Evidence without the fix | Fix |
|---|---|---|
| A follower that reaches neither targets nor the object store reports a cold subscription as available. | The read had not finished at the test's limit of 2 s; the fetch retries without end. | The subscription is unavailable until its first fetch succeeds, and while a later one takes over 1 s. |
| A controller stops gracefully while the previous one has not rejoined, which leaves no quorum. | It exits at once. | It waits until both peers report the same leader among them. |
| Clients return to their zone's flapping broker as soon as it reconnects. | Ack latency of up to 333 ms while its links toggle, although ownership stays put. | A link that reconnects twice in a minute ranks last for 10 s. |

Rejected for the first, by reasoning: a stall timeout alone. The client restarts a waiting subscription every second, so
each restart would report available and pull the reader back. The price of the chosen rule is that a cold reader whose
first fetch takes over 100 ms also subscribes to a second broker.

The second needs two exceptions, or stopping a whole cluster would wait out the timeout: a peer that is stopping too,
and no connected peer. A controller test that expected a drain to finish with a peer down now expects it to wait.

## Do the tests detect bugs?

Five defects were planted together, and 9 of the 16 related cases failed, at least one for each: the three fixes above
removed, `ChainRepair` never updated, and a takeover that trusts a restarted target. The first attempt showed no failure,
because the patch had not applied.

## Where a test was wrong

- The flapping test first allowed no stall at all. But after 40 s as a working follower, the broker's first cut is a new
  fault for the clients of its zone. They are exempt for that one cut; all others are not.
- Three windows sent at once through a follower were not all forwarded. The likely cause is its throttle, whose notice
  the test's cut drops along with the acknowledgements. They commit when they are filled one after the other.
- The overload test changed its bottleneck twice, and what the earlier forms showed is real:

| Bottleneck | Bulk producers | Result |
|---|---|---|
| 40 ms for each disk operation, WAL files of 1 MiB (below the production minimum) | 3 | Targets reject with `NO_SPACE`. Three changes of owner; 74% rejected as `UNAVAILABLE`. |
| 120 ms, files of 4 MiB | 3 | Same owner and equal shares, but spill is too slow, and most rejections are `NO_SPACE`. |
| The same | 12 | One change of owner; 62% rejected as `UNAVAILABLE`, and 35% of the light producers' writes failed too. |
| A round trip of 240 ms to the targets (the test) | 3 | Each is rejected with `OVERLOADED`; same owner; the light producers lose nothing. |

So the test covers overload that the producers' windows bound. Overload that saturates all disks is not covered.

With that round trip, a cold read ran at under 1 MiB/s: a cursor has one fetch of 256 KiB in flight, and no read-ahead.
