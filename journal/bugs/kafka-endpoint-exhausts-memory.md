# The Kafka endpoint had no total bound on memory, and outlived its client

A model replayed 48 streams with 16 groups. The endpoint's Java client stopped with an `OutOfMemoryError`, but the endpoint still answered its peers' probes, so none took its topics (`endpoint-survives-its-client`).
By reading, each connection could also hold 16 responses of 16 MiB. And a fetch of at most 1 MiB returned 43 MB (`kafka-response-fields`).

**Fix.**

- The endpoint exits when its client stops.
- `BufferBudget` counts the requests and responses of all connections, up to an eighth of the heap. From half of that on, fetches end early. Past it, the connection that holds most is closed.
- A fetch checks its limit after each record, instead of after 64.

The readers' prefetch belongs to the Java client's budget. The objects into which a request is parsed are not counted.

**Rejected.** Waiting for free memory would let a client that does not read stall all others.

**Cost.** A lock for each request, response and 16 KiB of fetched records.

**Tests.** `EndpointTest`, and `KafkaGroupIT.clientsThatDoNotReadLeaveMemoryForOthers` and `fetchEndsWithTheRecordThatReachesItsLimit`.
