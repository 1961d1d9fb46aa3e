# Acknowledgements waited behind the same client's readers

Found by a model tester. With 48 readers behind the tail cache on a link of 100 Mbit/s, writes of the same client were unknown or
rejected.

**Cause.** Deliveries and acknowledgements shared one connection, whose send queue and socket buffers hold several MiB. Each reader
also passed the check of its watermark before any of them had sent, so the queue grew by one entry per reader.

**First fix.** A cursor checks the connection before each entry, and blocked readers resume in turn. In the simulation, the queue
fell from 3.9 s to under 0.42 s. On real processes, 6 of 25 writes still failed.

**Fix.** A client has up to three connections to a broker: for writes and requests, for readers at the tail, and for readers that
are behind. A reader changes its connection as it would its broker, so the old subscription delivers until the new one is available.

**Cost.** Up to three times the connections and keepalives. A broker writes to two sockets for a client that both appends and reads.

**Test.** `SharedConnectionTest`.
