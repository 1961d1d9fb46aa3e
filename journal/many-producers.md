# A zone's cut under 240,000 producers

## Problem

At half the rate of `instruments.yaml`, two groups committed every order until a zone was cut. Then the rate did not return, not even 9 s after the heal. [The earlier entry](many-streams.md#240000-producers) had not found out why.

## Counting the work

A real run takes five minutes, so I first counted messages in the simulation, in which they cost no time. It had 10,000 streams with one producer in each zone, 8,500 orders/s, and a cut of 15 s.
With each task's real CPU time as simulated time, the same setup advanced by a second in a minute and a half on the shared machine, and I gave that up.

| Messages | Before | After | Cause, and change |
|---|---|---|---|
| `CloseProducer` from clients, during the cut | 97,700 | About 21,000 | Each producer whose write timed out ended its epoch, although it had transmitted nothing. It now keeps it, unless it has a session timeout or halts. |
| `OpenProducer` from clients, in the 5 s after the heal | 5,600 | 525 | The same. The busy producers, which carry 95% of the orders, had waited among the quiet ones. |
| `DetachProducer`, in those 5 s | 13,800 | 2,300 | Waiting producers added sessions on their zone's other broker, at 250 a second for each client. At the heal, that broker copied the other group's streams. Now only 64 such sessions may be waiting. |
| `WatchStream`, in those 5 s | 189,000 | 61,000 | The same, and each roll cancelled and repeated all three subscriptions. It now changes only those that differ. |
| `Replicate`, in those 5 s | 167,000 | 76,000 | The backlogs of those copies |
| `FenceSegment`, 5 to 10 s after the heal | 66,000 | 0 | Each stream with a closed segment audited its chain every 10 s, and a quiet stream keeps one for over a minute. A confirmed copy now stays confirmed while its target reports the same run and no damage. |
| `LookupStream`, in the 10 s after the heal | 31,400 | 17,400 | Each route was looked up after each change of a broker. A dormant producer now waits. |

Each producer's heartbeat also caused a tick on the owner, which is 12,000 a second, and each repeated `Commit` one on the follower. Neither does now.

I first made every producer without a write dormant in an outage. `ManyBrokersTest` then failed: an idle producer no longer found the one working broker of twelve. Now 128 of them keep searching.

## The feedback loop

A profiled run with those changes recovered 7 s after the heal. Its logs showed what the counts could not: the controller assigned all streams within 1.7 s, but each broker started only 400 takeovers a second, for 5 s.
Takeovers were under 3% of its samples. A broker passed on 32 changes of metadata in each iteration, and the appends, which batch, had stretched its iterations to about 20 ms.
So the higher the load, the slower the failover, the more writes timed out, and the more closes, opens and lookups waited for their own 128 slots.

| Option | Verdict |
|---|---|
| Larger fixed slices | Not built. At the peak, where iterations take 1 ms, they would add milliseconds to the other streams' orders. |
| A slice of time | Not built. It is not deterministic in the simulation, and unbounded where tasks take no time. |
| Busy streams first | Not built. It would leave the quiet ones to time out. |
| **The count grows with the time since the previous slice** | Chosen: `SliceBudget`. A prompt loop is unchanged. |
