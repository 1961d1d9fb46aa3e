# A read from a time after an idle stream's last record failed with `EXPIRED`

A model tester found it on a real cluster, on 3 of 3 streams, and in 68925da too. A stream was idle for longer than its retention, and then got a record.
A reader that started at a time early in the idle period got "records from that time on have expired", although no such record had expired.

**Cause.** `TimeSearch` bounded the times of expired records by the timestamp of the checkpoint at the retained start. On an idle stream, that checkpoint is far later than
the last record. `DeliveryFilter` did the same for expired events.

**Fix.** A checkpoint holds the timestamps of the last record and of the last event.

**Cost.** 16 bytes in checkpoint version 4, and one comparison for each entry. An older checkpoint passes on its own timestamp as the bound, until the next record or event.

**Test.** `RetentionTest.startsAtATimeAfterTheLastExpiredRecordOfAnIdleStream` and `datesTheLastExpiredRecordAcrossOwnersAndARestore`,
and `ExpiredEventsTest.startsAReaderAtATimeBetweenTheLastEventAndTheRetainedCheckpoint`.
