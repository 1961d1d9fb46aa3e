# Rejected writes stopped the session timers

A model tester filled the spill while 576 gateways kept appending. After about 25 s, a killed producer got no `SESSION_TIMEOUT`, and opens and queries failed.

**Cause.** Each rejected write ended its epoch and opened another, until the targets were `EXHAUSTED`. At that level the timers paused.

**Fix.** A producer keeps its epoch after `NO_SPACE` if it has no transmitted write. One that halts still replaces it, because `tryResume` is documented to return the position at an open.
Any command can use up the space, so sessions now also end at `EXHAUSTED`. No epoch opens at that level, which bounds their number, and the owner orders only one checkpoint there.

**Cost.** Ends at different times take two WAL blocks each.

**Still open.** About one WAL file is left for them: by calculation, 4,096 such times by default, and 512 with the smallest WAL. Beyond that, the targets reject entries, and streams are
unavailable until offload frees space; in the simulation they then resumed within 2.5 s. A reserve for each session was not built: 10,000 sessions would need more than the smallest WAL.
A last share of spill for these ends was considered and not built: the level would have to stay `EXHAUSTED` while it is used, and it only raises the number.
`endsMoreSessionsThanOneWalFileHoldsAfterTheSpaceIsUsedUp` is expected to fail.

**Test.** `SessionTimeoutTest.keepsEpochWhileWritesAreRejectedForLackOfSpace` and `endsOnlyTheSilentProducerAfterCommandsHaveUsedUpTheSpace`.
