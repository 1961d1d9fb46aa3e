# A short pause counted as overload

Found by `ContentionIT` beside other load: 67 of 683,276 orders were refused. A trace of its workload on four shared cores showed
refusals in episodes in which no write waited for more than 300 ms.

**Cause.** After a pause of about 180 ms, the first acknowledgement covered a few kB, and the rest followed within 50 ms.
`AdmissionControl` ended its interval between them, measured a small fraction of the real rate, and so took 260 kB of backlog for
a severe overload. It cut the limit to 30 kB.

**Fix.** A limit starts only if the backlog is also large for the moving average of the rate. The workload still gets backpressure
when it lacks processor time: on four or five shared cores at a load average of 150 to 170, four runs refused 31 to 46% of the
orders. One at a load average of 103 refused none, with a longest wait of 494 ms. On ten shared cores, no run of either version
refused any. The load varied too much to compare the versions on real processes.

**Cost.** A lasting loss of capacity is detected later, as the average falls with a time constant of 500 ms.

**Test.** `AdmissionControlTest.refusesNothingWhenASmallAcknowledgementEndsAShortPause` follows a traced sequence. `ContentionIT`
and `OverloadTest` were not changed for this.
