# A partly cold replay of acknowledgements stalled its producer

Found by a model that read the code. A producer leaves an epoch whose broker reports `SEARCHING` for 2 s. Without that report it
waits for its whole write timeout.

**Cause.** The broker reported it only if the epoch's last record was cold. The first missing acknowledgement can be older.

**Fix.** It reports it before any cold read of the search.

**Test.** `ColdReplayTest`.

## The replay has no backpressure

That was suspected too, and breaks no promise. A replay sends 32 bytes for each batch that the client still holds, and a batch is
larger than that. A producer has about 2 MiB unacknowledged, so its replay is below the connection's watermark. Reaching the limit
of 128 MiB takes four million unacknowledged batches, or a client that names an old sequence. It closes only that connection, and
the next attach continues after the acknowledgements that arrived. This is from reading, and was not run.
