# One broker's denial ended a reader after a reconnect

A model tester gave one broker an older rights file, and cut a client off for 2.5 s. After the heal, 5 of 12 readers and 4 of 12 requests failed with `PERMISSION_DENIED`,
although two brokers permitted them.

**Cause.** A link that waited for its redial counted as unreachable. If the denying broker's link opened first, its denial was that of all reachable brokers.

**Fix.** `Link.mayBeReachable` excludes a broker only after a failed dial that began during the denying broker's current connection. Readers, requests and snapshot transfers use it.

**Cost.** While a broker is unreachable, a new client's denial can take two connection timeouts instead of one.

**Test.** `StaleRightsTest`: `readerContinuesIfTheDenyingBrokerReconnectsFirst`, `waitsForThePermittingBrokersToReconnect` and `retriesAfterADenialAndAnOutageOfTheClient`.
