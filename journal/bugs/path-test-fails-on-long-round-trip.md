# A throttled owner kept its streams if the zones were over 35 ms apart

A model predicted it as a cost of [an earlier fix](path-test-displaces-load.md), and another reproduced it in the simulation. With a round trip of 50 ms and an uplink of 1.5 or 2.5 MB/s
under a load of 2.4 MB/s, the owner stayed for the whole 14 s. At 30 ms it handed over after 4.5 s.

**Cause.** A requested test had 25 ms of padding in flight, so it carried half of its rate and always failed. A failed test also counts as evidence of an overload, which raises the rate that the rule of 1.5 MB/s compares.

**Fix.** `ProbeWindow` adds the minimum round-trip time of the last minute to the window. The handover takes 4.3 to 4.5 s at 40, 50 and 80 ms. Below 25 ms, the window is unchanged. From 100 ms, every broker counts as congested, as before.

**A failed attempt.** A minimum over the connection's life did not follow a delay that began later.

**Cost.** After a route has become longer, tests can fail for a minute. A queue that never empties for a minute widens the window by its delay, and so does a target whose every sync takes 25 to 100 ms.

**Test.** `HandoverTimeTest.handsOverWhenRoundTripBetweenZonesExceedsHeartbeatInterval`, which failed without the fix.
