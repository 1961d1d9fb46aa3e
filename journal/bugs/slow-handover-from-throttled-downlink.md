# The handover from a zone with a throttled downlink took up to 12 s

A model tester measured 4.5 to 12 s on real processes, with a downlink of 0.8 or 1.2 MB/s under a load of 2.4 MB/s, and a load average of 73 to 122. Another model examined it. It is not fixed, and it breaks no promise.

**Simulation.** 39 runs had downlinks of 0.05 to 4 MB/s, loads of 0.3 to 4.8 MB/s, and one or two brokers in a zone. Wherever an accepted write failed, the handover took at most 2.7 s.
Two took 5.1 and 5.2 s, at 2.0 and 2.4 MB/s: the other zones committed over 98% of their writes, and stalled for at most 43 ms. In three, the link carried the load and the owner stayed.

**Real processes.** At 0.8 MB/s and a load average over 100, the handover took 10.4 s, 10.2 s, and over 14 s. In the last run, added log lines showed that the owner's congestion ended six times in 9 s,
and that its first request for a test arrived after 11 s. The probable cause is that backpressure holds the link's queue near the threshold of 100 ms. The simulation gives each connection a queue of its own, so it does not show that.
CPU starvation can add to it, and no run on an idle machine separated the two.

**The promise.** P3 limits the time without an acknowledgement. The longest stall of any zone in these runs was 2.7 s, and the excess load got `BACKPRESSURE`. The owner sent about 4 MB/s, at which
the [known weakness](../../docs/limits.md#known-weaknesses) lets it stay. 68925da kept it for the whole run.

**Test.** `HandoverTimeTest.handsOverWhenDownlinkCarriesLessThanTheLoad` requires 5 s at three rates. It passed without any change.
