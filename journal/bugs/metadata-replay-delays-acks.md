# A replay with metadata delayed the stream's writes

Found by a model tester, on real processes.

**Symptom.** With 9,000 producer names, a replay read under 40 records a second, and the ack p50 rose from 2 ms to over 11 ms.

**Cause.** The owner decoded a whole checkpoint for each epoch that its table no longer listed.

**Fix.** It keeps the names of all rows that a search has decoded, for 10 s.

**Cost.** Up to 120,000 map entries for a stream during such a replay. `isEpochOfProducer` still decodes a table for an epoch whose open has expired.

**Tests.** `MetadataReplayTest.decodesACheckpointOnceForAllItsEpochs`.
