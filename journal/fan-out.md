# Fan-out through the local target

## Problem

A broker's loop [saturates first](where-the-time-goes.md). Encoding, encrypting and sending are 40% of it in large batches, and two of an entry's three copies to the targets are
37% of its output. A target's loop has about a third of a broker's [cost for each record](loop-cost.md).

The research's prototype had no fallback. At a fixed period, it moved the brokers from 3.89 to 3.17 cores, and the targets from 1.69 to 2.03. At 1.5 times the peak, one pair of phases had a p99 of 32 ms instead of 136.

## The design

The [manual](../docs/replication.md#forwarding) has the rules. These were the choices:

| Question | Choice | Why not the other |
|---|---|---|
| Who reports a sync? | Each member, to the owner | Through the forwarder, a commit would take one more hop, and the forwarder could claim a quorum. |
| Does the forwarder queue or repeat? | No | The owner has the entries, and already resends after a reconnection. |
| How does a route start? | Both send until the member reports a forwarded entry without a gap | The prototype just switched. The first forwarded entry can overtake the last direct one, and a closed port between targets would cost a stall at each attempt. |
| Does each entry name its destinations? | No, `SetForwarding` does | `StoreEntry` stays the same for the owner, the forwarder and the relay. |
| Where does the address come from? | The forwarder's metadata | A target would otherwise connect to any address that a broker names. |
| Always? | From 10 MB/s for each broker | An idle loop gains nothing from the saving, and pays for the hop. |
| Which clock? | Ticks of 1 ms that only the running loop counts | The owner's own pause would look like a late forwarder. |

**Safety needs nothing new.** The model already let any entry that the owner had sent arrive at any later time. The code has a second path into the WAL, though, so the model has it too.
Without the fence or the boot id on that path, the chain loses a committed entry. With both, the state counts are unchanged.

**Health.** A route is bypassed within 100 ms, and a target is blamed only after a lag of 400 ms, so a bad route blames nobody. Probes, pings and path tests still take the direct path.
A broker's confirmed rate counts forwarded bytes too. The controllers compare it to find a broker that could replicate more, and how that broker does it is irrelevant.

## Measurements

The loop benchmark, with forwarding off and on at the same time, on the same three cores of a busy machine. One pair, in ns for each record:

| Load | Brokers | Busiest broker | Targets | Clients, unchanged |
|---|---|---|---|---|
| The peak | 3,798 to 3,446 (−9%) | −6% | 1,334 to 1,841 (+38%) | −2% |
| Twice the peak | 2,536 to 2,304 (−9%) | −9% | 998 to 1,242 (+24%) | +2% |

That is half of the prototype's 18%, and the targets gain more than the brokers lose. It pays only because a broker's loop is the limit.

One adjacent pair of `venue-peak` for 25 s, with TLS and emulated syncs, on a quiet host. The candidate still had the first hold-down, and logged 153 fallbacks.

| | Ack p50, p99, p99.99, ms | Read p99 | Target loops, cores |
|---|---|---|---|
| b8e272fe | 6.5, 19.2, 35 | 17.0 | 3.2 |
| With forwarding | 5.5, 13.7, 35 | 14.1 | 4.2 |

Other runs of b8e272fe have a p99 of 13 to 19 ms, so this pair shows no gain by itself.

One pair of `double-peak` for 15 s, with the final policy, on d6c2791e with forwarding off and on. The host was quiet, and both histories had no violation.

| | Rejected | Ack p50, p99, ms | Read p99, ms | Target loops, cores |
|---|---|---|---|---|
| Off | 156,927, all after 5 s | 17.2, 440 | 934 | 3.4 |
| On | 10,940, all before 5 s | 19.7, 145 | 11,543 | 4.3 |

With forwarding, 162 fallbacks had 5.4 s of hold-down in all, which is about 2% of the 12 routes' time. The clients' cores were saturated, and one reader fell 11 s behind; that is not traced.
Twice the peak still misses its 10 ms by far. A trace at the peak timed the further hop: 0.2 ms to the forwarder and 0.7 ms from there, against 0.6 ms directly.

## What failed

**The first hold-down removed the forwarding where it was needed most.** It doubled up to 8 s unless a whole second had passed without a late entry. One run of the venue's peak had 8 cores of steal time and a load
average of 62. There, each route had several late entries a second, mostly while the forwarder had already synced them, so the delay was the destination's or the network's. Hold-downs of 3 to 8 s followed within seconds.
Now only a failure within 100 ms of the last hold-down doubles it, and a saturated owner waits 100 ms.

A first version stopped forwarding only 2.2 s after the load had ended. `ForwardingTest` requires 2 s, so the rate's decay is now twice as fast.
