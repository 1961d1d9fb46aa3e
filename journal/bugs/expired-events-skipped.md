# A reader silently skipped the expired events at `start_offset`

Found by a model tester, on real processes.

**Symptom.** The `OPENED` events before the first order expired one retention step before that order. A new example matcher read from
offset 0 without them and without an error. It fenced the healthy matcher, and ignored every order.

**Cause.** The retained start is a checkpoint, which can lie between the events at an offset and that offset's record. A subscription
at that offset started at the checkpoint, and nothing recorded whether events preceded it.

**Fix.** A checkpoint holds the position of the last event. A subscription with events that starts at the retained checkpoint is refused
if it needs that event. The same test now lets a reader resume whose index has expired without an event. The example engine stops at a record
of an epoch that it never saw open.

A client of 68925da that has no index answers `SubscriptionExpired` at its own offset with a new subscription, without end. So the broker first
sends an empty selection with index 0, after which that client fails too. Its timestamp lets a new client that starts at a later time continue.

**Rejected, by reasoning.** Refusing every reader with events at `start_offset` fails the many that miss nothing. Holding the start before the events
keeps the last records of an idle stream forever, because a close usually follows them before any checkpoint.

**Cost.** 16 bytes in checkpoint version 4. An older checkpoint has no offset of a close, so a closed producer in it counts as an event at its offset. A client of
68925da that reads events from a time gets `EXPIRED` also if the expired events at its offset precede that time.

**Tests.** `ExpiredEventsTest`, `BodyCodecTest.boundsTheLastEventOfACheckpointThatLacksIt`, `MatchingEngineTest.failsAtARecordWhoseEpochItNeverSawOpen`.
The random runs' check of readers had allowed these events to be missing. It now requires them, and a reason for each `EXPIRED` at an offset.
