# A reader that waited for its first record had no lag

Found by a model tester, on real processes.

**Symptom.** During an outage of the object store, `reader_lag_seconds` stayed below 1 over a stall of 24 s, so its alert could not fire.

**Cause.** A subscription that had read nothing was dated by the newest commit.

**Fix.** The stream remembers the timestamp that its oldest cached entry had when the stall began. That gives a lower bound of the age. A
first attempt kept it in the subscription, and failed the test: the lag restarted while the reader waited.

**Cost.** None.

**Tests.** `StatisticsTest.reportsTheLagOfAReaderThatWaitsForItsFirstRecord`.
