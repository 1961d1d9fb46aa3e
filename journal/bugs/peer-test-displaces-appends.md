# A follower's test of the owner displaced its forwarded appends

A model tester limited the link into each broker to 3 MB/s under a load of 3.6 MB/s, saw 298 unknown writes, and suspected the padding of `PeerProbe`.

**Those writes have another cause.** The simulation has 300 of them with the padding removed, and 68925da had 262 and 230 on real processes. They are 1.5 s of the remote zones' load, just after the loss of capacity.

**The suspicion was right elsewhere.** A model compared simulated runs of 14 s with and without padding:

| Limit | Measure | No padding | Before | After |
|---|---|---|---|---|
| One follower to the owner: 700 kB/s of its 800 kB/s | Unknown or rejected writes | 0 | 300 | 0 |
| The same: 180 of 200 kB/s | The same | 36 | 398 | 36 |
| The same: 500 of 800 kB/s | The same | 0 | 428 | 392 |
| Into each broker: 3 MB/s of 3.6 MB/s | Committed writes | 18,030 | 13,938 | 16,896 |
| The same: 1.2 of 2.4 MB/s | Unknown or rejected writes | 216 | 349 | 257 |

**Cause.** Each probe had 300 ms of padding in flight, at two or four times the rate of the appends, and ran for its whole second. A link that was already judged slow was tested again while it was still full.

**Fix.** The padding in flight is limited to the path's bandwidth-delay product (`ProbeWindow`), and a probe stops once it is 12 rounds behind. The owner gets a round only after the reference has confirmed one.
A slow link is not tested again while its pings are late. The owner's window includes the queue that the probe finds, so other traffic alone fails no path that passed before.

**Cost.** A pause of over 300 ms now fails a probe at any time in its second, and not only at its end.

**Closed later** by [measuring the link](../link-measurement.md), so that a late one gets no padding. Until then, a test still takes its share of a full link for some 400 ms. In the third row, the slowest write takes 1,468 ms without padding, and the write timeout is 1,500 ms.
A window for the reference alone was tried first, and left the first row at 310. A verdict without any padding was rejected by reasoning: a follower cannot tell a backlog of its appends from one of the entries that return on the same connection,
so full links into all brokers would replace the owner.

**Tests.** `BrokerLinkOverloadTest`. Three cases failed without the fix, and the fourth until the link was measured.
