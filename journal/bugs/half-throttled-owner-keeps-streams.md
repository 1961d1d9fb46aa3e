# An owner whose link carried a part of the load kept its streams

Model testers limited the uplink of an owner's zone to 2.5 MB/s, and 72% of the writes were rejected without a handover. A throttled listen port gave no failover either,
and packets that were reordered on the way to an owner stalled the other zones for 6 to 12 s.

**Cause.** Both look like overload, which must keep the owner. A congested broker handed over only below 1.5 MB/s or below half of what another one sent, and an inbound link counted as
stalled only below 64 KiB in 600 ms. No passive measure tells a full link from a bad one while the other brokers are idle.

**Fix.** One rule for both directions: a path is slow if it delays its load while another broker's path passes a test at a multiple of that rate.

| Direction | Trigger | Test |
|---|---|---|
| To the targets (`PathComparison`) | The broker is congested for 800 ms | A broker of another zone sends the targets three times all that this one sends. |
| From a follower (`PeerComparison`) | Forwarded appends are late for 400 ms | The follower sends the owner twice the appends' rate, and a broker of the third zone four times. If only the owner fails, it asks that broker to test too. |

The controllers still need a report from every other zone, so one faulty follower deposes nobody. The verdict stays until the path passes a test above the rate that it carried, so the stream does not return.
A broker with a saturated loop is not compared: padding is cheaper than orders.

**A failed attempt.** The inbound test did not count if the owner was congested at its end, since a full uplink also delays the answers. On real processes, reordering made the owner congested about half of
the time. That was too little for a handover by either rule, and two of three runs kept the owner. The test now counts unless the owner was congested for all of its last 400 ms.
Three of three runs then handed over, with stalls of at most 0.7 s, at a load average of 74 to 100.

**A second bug.** With the uplinks of all zones limited alike, the older rule of 1.5 MB/s deposed one owner after another in most seeds: copies and retransmissions filled the link, and little was confirmed.
The new test of overload passed only by its seed, which another model noticed. Once another broker has failed the test, the owner's rate now includes that traffic, up to four times the confirmed rate.

**A third.** A model tester saw a handover take 15.7 s soon after an overload, whose tests had raised the interval. The interval now ends after 3.2 s without delay, and at another broker's request.
The tests are `replacesOwnerInTimeSoonAfterAnOverload` and `handsOverInTimeSoonAfterAnOverload`. A fault during an overload still waits for the next test.

**Cost.** An overload of the network gets padding for about 1 s, at intervals that double from 1 s to 16 s. A load that exceeds one broker's link, but not half of another's, moves once. Wire version 3 has
three more variants and a field.

**Not covered.** An inbound test needs a third broker, so with two a link is still judged only by its progress. A path with over about half of the others' capacity is kept.

**Tests.** `ThrottledZoneTest.handsOverWhenUplinkCarriesHalfOfTheLoad` and `UnreachableOwnerTest.replacesOwnerWhoseInboundLinksCarryAFractionOfTheLoad`, and their neighbors for overload, one faulty follower and the return.

**A replaced test.** `keepsOwnerWhoseInboundLinksAreSaturated` limited only the owner's port, to a sixth of the load, and required that the owner stay. That is this bug: the test that required a handover had a quarter.
`keepsOwnerWhenInboundLinksOfAllBrokersAreSaturated` has the same load, limit and assertion, with the limit on every broker. `replacesOwnerOnceIfOnlyItsInboundLinksAreSaturated` has the old fault.

## Backpressure ended the congestion

A model found that `ThrottledZoneTest.handsOverWhenUplinkCarriesHalfOfTheLoad` failed with 6 of 16 cluster seeds. The clients' overload limit
emptied the owner's queue for up to a second. That ended the congestion, and with it the other broker's passed test, before the grace period was over.
A congestion with a passed test now lasts as long as one with a backlog: 1.6 s after the last late ping. So a passing congestion of over about 2.2 s can change the owner.
