# A client could exhaust a broker's memory

A model with only `read` sent lookups with zone names of 15 MiB. The ranking's cache kept each as a key, and the broker ended with `OutOfMemoryError`.
By reading, models found that most other limits held for one connection only, and that Netty 4.2.21 queues its answers to TLS key updates without a bound.

| What a client could fill | Bound now |
|---|---|
| Strings of a command, which reached caches, queues, the audit log and the links between brokers | 128 characters, without control characters. `CommandStrings` follows the records' declarations, and runs before any queue. |
| Send queues (4 to 128 MiB each) and incomplete frames (512 KiB for a header of 5 bytes) | An eighth of the direct memory, for all clients together |
| Sessions and subscriptions (about 200 MB for a connection with all its filters) | An estimated 1 GiB together |
| `ControlMessageQueue` | 524,288 messages together |
| Answers to key updates | Netty 4.2.22 closes the connection |

Both totals use `ClientMemoryBudget`. Past the limit, the client that holds the most loses its largest connection.
Many slow readers are legitimate, so from half of the buffers on, deliveries to a client above an equal share pause at 64 KiB.

**Rejected.** A check in each constructor misses the next field, and stored commands cannot have one. Evicting the largest connection lets many small ones displace a matcher.
Refusing new sessions or output at the limit lets one client lock out all others.

**Cost.** Three additions for each message to a client and for each read, and one reflective call for each string of a request. Not measured.

**Open.** The number of connections is bounded only by the open files, and each has its TLS state and spare buffers. Commands that wait for an owner or a controller are bounded by their timeouts, and not by a count.
The limit for sessions does not follow a smaller `-Xmx`. The simulated network has no total for its buffers.

**Tests.** `ClientLimitsTest.refusesCommandsPastTheirLimits`, `ClientBuffersTest`, `SessionHeapTest`, `ControlMessageQueueTest.boundsTheQueuesOfAllConnectionsTogether` and `TlsRenewalTest.closesConnectionThatRequestsKeyUpdatesAndReadsNothing`.
