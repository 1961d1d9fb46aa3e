# Obstacles for a new user

A model tried 0.1.0 from the manual alone. The data path was right, and these points stopped it. Options marked "not built" were rejected by reasoning.

| Problem | Options | Chosen |
|---|---|---|
| Only a name's first address was dialed. | A counter for each name (not built): DNS can reorder its answers, and every reconnection would start at a dead address. Parallel dials (not built): several sockets for one connection. | The resolver remembers the order of failures, and the existing redial takes the address that failed earliest. It serves nodes too. |
| `join()` in a listener deadlocked, and then `close()`. | Complete futures on another thread (not built): a hop on the acknowledgement's path. | A subclass of `CompletableFuture` throws on the loop's thread, also in dependent stages. `allOf` and latches escape that, so `close()` reports a loop that is blocked for 10 s. |
| `cache_size: 8GiB` passed `cluster check`, and ended the broker with `OutOfMemoryError`. | A fixed maximum (not built): wrong for whoever has raised the JVM's limit. | Both compare it with their own JVM's limit, which the launcher sets alike. The broker also checks its host. |
| `failure_timeout: 200m` passed. | A warning. | At most 10 s. |
| `2GB` and `200MS` were refused. | Ignoring case everywhere would read a retention of `6M` as six minutes. | Any case, except `M` for a time. `GB` is decimal, and `G` binary as in JVM flags. |
| The runbook asked for a rolling restart while the status could not be `HEALTHY`. | Prose that says which problems are harmless: a script cannot follow it. | `cluster status --ignore`. `OperationsIT` follows the section with three full targets. |
| A failed `produce` printed 117 queries. | Querying each batch in one process needs the list of batches. | The committed records are a prefix, so `outcome --count` bisects: at most 8 requests for 128 records. It asks for the last record first, which ends the epoch. |

A partly committed range has its own exit code. With 3, a script for 0.1.0 would have sent the committed part again.

## The sizing formula

It said that framing adds a few percent. With 0.28 MB/s of 20-byte records, the trial saw 5.5 MB/s of WAL. The formula now has the headers and the padding of
each synced write. These counts are from one target's WAL files, after one run of 10 s each, with one producer on a local cluster:

| Records | Payloads | Entries | Stored | Synced writes | WAL | The formula's bound |
|---|---|---|---|---|---|---|
| 140,000 of 20 bytes | 2.8 MB | 13,164 | 4.9 MB | 6,028 | 24.8 MB | 30.2 MB |
| 1,000,000 of 200 bytes | 200 MB | 19,261 | 205.6 MB | 13,973 | 235.8 MB | 263.9 MB |
