# A `Subscribe` with a wrong index was reported as lost history

Found by a model tester, on real processes.

**Symptom.** One request whose `fromIndex` and `fromOffset` belonged to different entries left the cluster `DEGRADED`, with "offsets 20197
to 17312 cannot be read".

**Cause.** A listing starts by the offset, and an object's range is tested by the index. So the holder was never listed, and each recheck
repeated the client's position.

**Fix.** In an intact history, the gap at such a position ends before it starts, by index or by offset. That is no finding, and the broker
closes the connection as it does for a cached entry. A wrong position within a real gap is recorded, and dropped once the objects are back.
Locating every start by its offset was rejected: a reader that resumes on an idle stream would need a cold read.

**Cost.** None.

**Tests.** `WrongPositionTest.rejectsAnIndexOfAnotherOffsetAndStaysHealthy` and `endsAFindingWithAWrongIndexOnceTheObjectIsBack`.
