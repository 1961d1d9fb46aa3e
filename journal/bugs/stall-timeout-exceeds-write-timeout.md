# A client with many streams never left a stalled broker in time

Found by a model that read the code. With 600 streams, writes through a broker that acknowledged nothing failed as `OVERLOADED`.

**Cause.** The stall timeout grew with the streams to 2 s, beyond the write timeout. The reason was `OVERLOADED` until that
timeout had passed.

**Fix.** The first stall timeout is at most half the write timeout. `OVERLOADED` needs a recent acknowledgement, or a broker that
reports it.

**Test.** `FalseRefusalTest.leavesAStalledBrokerInTimeWithManyStreams`. It was not run on real processes.
