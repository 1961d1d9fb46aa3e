# The test of another broker's path displaced the load of an overload

A model tester limited the link into each target to 2 MB/s and offered 3.6 MB/s. Before the [comparison of paths](half-throttled-owner-keeps-streams.md), about 1,800 records committed in 2 s.
With it, as few as 500 did, 416 to 680 writes had an unknown result, and the owner changed in one of three runs.

**Cause.** The congested owner asked another broker to send the targets three times its rate. That padding shared the bottleneck, and `ThroughputProbe` sent it until a ping was 400 ms late: 1.2 s of the link's capacity.
The owner's confirmed rate then fell, by the tester's reading to below the 1.5 MB/s at which it hands over without a test.

**Fix.** A requested test has one round (25 ms) of padding in flight to each target, and a target fails once 12 further rounds wait. So a queue on the path slows the padding down. A broker's test after its start or a handover is unchanged.

**Result.** The tester's script commits 1,550 to 1,813 records in 2 s, has no unknown result, and keeps the owner. An owner with a slow uplink still hands over on real processes.

**Cost.** The fixed window [failed every test on long round trips](path-test-fails-on-long-round-trip.md), until it followed the round-trip time.
Each test still takes some of a shared link: about a tenth in the first 6 s of the script's overload, and less as the interval grows.

**Other instances.** `PeerProbe` [displaced forwarded appends](peer-test-displaces-appends.md) in the same way.

**Test.** `TargetLinkOverloadTest` uses 86% of the links, and 65% without the fix. The simulation did not show the change of owner.
