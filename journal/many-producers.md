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
Takeovers were under 3% of its samples. A broker passed on 32 changes of metadata in each iteration, and the appends, which batch, had stretched its iterations to about 20 ms, which I infer from that rate.
So the higher the load, the slower the failover, the more writes timed out, and the more closes, opens and lookups waited for their own 128 slots.

| Option | Verdict |
|---|---|
| Larger fixed slices | Not built. At the peak, where iterations take 1 ms, they would add milliseconds to the other streams' orders. |
| A slice of time | Not built. It is not deterministic in the simulation, and unbounded where tasks take no time. |
| Busy streams first | Not built. It would leave the quiet ones to time out. |
| **The count grows with the time since the previous slice** | Chosen: `SliceBudget`. A prompt loop is unchanged. |

## Real runs

Each row is one shortened run on the 32-core machine with TLS, emulated syncs and a profiler, at 375,000 records/s with a cut of 15 s. The isolated zone's own orders are about 1.0 million of the rejected ones.
Their final reads were cut short, so their histories are not checked.

| Build | Takeovers, s | Rejections after the heal | Rejected orders | Ack p50 before, in and 10 s after the cut, ms |
|---|---|---|---|---|
| 5a7a8a68, from the earlier entry | Not recorded | Had not ended after 9 s | | 15, 70 to 86 |
| Less work | 5 | Until 7 s, and 2,100 later | 1.35 million | 14, 25, 55 |
| Also `SliceBudget`, while another cluster ran on the machine | 4 | Did not end | 2.63 million | 90, 240, 450 |
| The same, with the machine nearly to itself | 2.5 | Until 3 s, and 305 later | 1.14 million | 16, 35, 50 |

The third row shows how little margin there is: its p50 was 90 ms before the cut. The fourth run used the rig's two senders for a heavy load, and had a quarter of the rate before and the full rate at its end, so it is not quite comparable with the second.
At a quarter of the rate, p50 was 9 ms. At the full rate, all orders of the last 8 s committed with a p50 of 34 to 123 ms, but the matchers wrote only 300,000 of their 365,000 outputs a second.

The controller now sets the pace of the takeovers: it shares two cores with the collectors, compilers and uploads of four servers, and waited for them longer than it ran. Its leadership changed three times in the 15 s after the heal.

## What remains, and shared logs

The limit of 10 ms is missed at every rate that I ran. These are the shares of a broker's loop at half the rate:

| Work | Share | With shared logs, estimated |
|---|---|---|
| Notices, commits and deliveries of entries, without their batches | 18% | 3% |
| Relayed and new entries, and their forwarding | 14% | 3% |
| Ticks | 17%, also at a quarter of the rate | 1% |
| Batches: appends, the producer table, acknowledgements | 15% | The same, unless a gateway has one session for a whole log |
| Sockets, TLS, framing and the rest | 36% | 30% |

So one entry for the batches of many streams would about halve a broker's cost. That is an estimate from the profile; no prototype was built. It would not pass the workload on this machine either: each zone's clients used 2.5 of their 3 cores,
a third of that in the rig's own threads, and waited for 4 more. Their cost follows the 80,000 sessions, which only one session for each log would remove.
Tags on a few streams give both gains today, and `venue-peak.yaml` is that case: it has twice the full rate on 48 streams. Shared logs would add offsets, retention and ownership for each instrument, for about 10,000 lines and new formats. I did not start them.

## What failed

- **No ticks for the decay of the commit delay.** An owner requests one every 25 ms until that is under 1 ms, which is 35 ticks after a commit of 100 ms. "Spare quiet streams the repeated audits, subscriptions and ticks" decayed it by the clock, and
  "Keep the ticks in which a commit delay decays" removed that. It changed the order of the ticks, and `PeakFailureTest` then had unknown writes at a fourfold slowdown. The last real run above still had the change.
  That scenario fails with 2 of 8 seeds on 5a7a8a68, and with 4 of 8 with the change, so its margin is the fault: the hottest producer's writes of the first 0.5 s take 1.5 to 2 s. That is a known issue of admission, which I did not fix.
- **A wrong guess:** that the starved C2 compiler left the loop in slow code after a fault. Frames below C2 were 5% of the samples before the cut, and at most 14% after it.
