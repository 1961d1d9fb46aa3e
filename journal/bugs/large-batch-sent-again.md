# A large batch in transit was sent again

Found by a model tester. `produce` of 1 MiB records through 8 Mbit/s sent each more than twice, and failed with `OVERLOADED`.

**Cause.** The transfer took longer than the 400 ms after which a producer leaves a broker that acknowledges nothing. Socket buffers
hide the progress from the client.

**First fix.** The stall timeout grows with the oldest batch, to 3 s for 1 MiB, but stays within half the write timeout. A longer
transfer was still repeated. That allowance remains, for the way from the broker to the targets.

**Fix.** While an append is incomplete, the broker reports its progress (`AppendProgress`). The stall timeout does not run while the
oldest batch is arriving at a rate that meets its deadline. At a lower rate the producer still moves, since another path may be faster.

**Cost.** One message type, and a timer of 100 ms for each connection with producers. Both ends need wire version 3.

**Test.** `SlowUploadTest`. It replaces a case of `FalseRefusalTest` whose broker had received the batch and held it, which is a
stall and no slow transfer.
