# A cold acknowledgement stalled its producer for the whole write timeout

Found by a model tester. With a write timeout of 5 minutes, a producer whose lost acknowledgement was in an unavailable object
store, or had expired, committed nothing after a heal.

**Cause.** A session is ready only after it has replayed the acknowledgements, and the client left such an epoch only at a missed
deadline.

**Fix.** The producer also leaves it after 2 s in which its only sessions search the object store, and at once if the write has
expired.

**Cost.** Those writes are unknown before their deadline, the queued ones are rejected with `EARLIER_WRITE_FAILED`, and readers
get a `WRITE_TIMEOUT` event.

**Test.** `LongWriteTimeoutTest`.
