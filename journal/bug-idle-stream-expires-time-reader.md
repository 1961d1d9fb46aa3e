# A read from a time after an idle stream's last record fails with `EXPIRED`

Open. A model tester found it on a real cluster, on 3 of 3 streams, and in 68925da too. A stream was idle for longer than its retention, and then got a record.
A reader that started at a time early in the idle period got "records from that time on have expired", although no such record had expired.

**Cause.** Not established. From the code, the likely one is that `TimeSearch` bounds the times of expired records by the timestamp of the checkpoint at the
retained start. On an idle stream, that checkpoint can be later than the last record.

**Fix.** No fix was tried yet.

**Test.** `RetentionTest.startsAtATimeAfterTheLastExpiredRecordOfAnIdleStream`, which is expected to fail. It passes if the retention is cleared before the idle period.
