# Rejected writes stopped the session timers

A model tester filled the spill while 576 gateways kept appending. After about 25 s, a killed producer got no `SESSION_TIMEOUT`, and opens and queries failed.

**Cause.** Each rejected write ended its epoch and opened another, until the targets were `EXHAUSTED`. At that level the timers paused.

**Fix.** A producer keeps its epoch after `NO_SPACE` if it has no transmitted write. One that halts still replaces it, because `tryResume` is documented to return the position at an open.
Any command can use up the space, so sessions now also end at `EXHAUSTED`. No epoch opens at that level, which bounds their number, and the owner orders only one checkpoint there.

Ends at different times take two WAL blocks each, and only about one WAL file was left for them: 4,096 such times by default, and 512 with the smallest WAL. Beyond that, the targets rejected entries.
So an owner now tells its members the number of sessions (`ReserveSessions`), and each adds 8 KiB for a session to its reserve (`SessionReserve`).

**Cost.** Records are refused 8 KiB earlier for each session. One message to each member in a tick in which the number has changed.

**Still open.** Sessions reserve at most a quarter of a target's WAL and spill, since 10,000 of them would otherwise keep the smallest target from taking any record. By calculation, that covers 65,536 sessions with the default WAL
and no spill space, and 2,048 with the smallest. `endsMoreSessionsThanAQuarterOfTheTargetHolds` is expected to fail. Compaction within the WAL would remove the limit, but its recovery relies on each segment's frames being in log order.

**Test.** `SessionTimeoutTest.keepsEpochWhileWritesAreRejectedForLackOfSpace`, `endsOnlyTheSilentProducerAfterCommandsHaveUsedUpTheSpace` and `endsMoreSessionsThanOneWalFileHoldsAfterTheSpaceIsUsedUp`.
