# A throttled owner looked busy

A model tester found it on real processes. The first handover from a throttled zone came 3 to 11 s after the fault. In the simulation, local readers prevented it.

**Cause.** A congested broker keeps its streams while it sends much, since that is overload. Its rate counted local traffic, retransmissions, and bytes in socket buffers.
Each moment without an ensemble also ended the congestion, and restarted the grace period.

**Fix.** The rate counts the entries that targets in other zones have synced, and the forwarded batches that have committed. A broker with a saturated loop
and no backlog still reports all that it sends. Congestion lasts while the broker has no ensemble.

That version still stalled for 8.8 s in one of three trials on real processes with two brokers and targets in each zone. The logs show no handover for slowness; the probable cause is that
idle substitutes answered pings in time. So while entries wait, a late ping to any target prolongs a congestion, for 1.6 s. Lost heartbeats no longer restart the grace period either.

**Test.** `ThrottledZoneTest.resumesInHealthyZonesAfterOneHandover`.
