# Acknowledgements come from the log

**Problem.** A retry must get its original offset, after any failover. The starting design kept "recent batch offsets"
in the producer table, and searched the log for older ones.

The history must cover every batch that can be committed and unacknowledged. With a connection that dies silently for
400 ms at 17,000 single-record batches per second, that is about 7,000 batches per producer: 13 producers at 16 bytes
each make 1.4 MB per checkpoint, against a 4 MiB checkpoint interval. (Calculated, not measured.) A smaller history
makes the log search the common path anyway.

| Option | Verdict |
|---|---|
| Offset history in the table, plus a search | Two mechanisms, and large checkpoints |
| The client reads the log to find its batches | Sends the whole stream to each producer during a failover |
| The client sends a lower bound for the search | Exact, but a restarted producer or the CLI has none |
| **The broker searches, with no history** | One mechanism; the table has five numbers per epoch |

Chosen: the last. `OffsetSearch` gallops back from the epoch's last record and then bisects, and stays within the tail
cache when the write is there. A session then replays acknowledgements with the same method that handles live commits.

The table lists four epochs per producer, and each open entry holds the row as it then was. So older epochs form a linked
list through the log, and no outcome query ever answers "expired" while the log is kept.

## Proof of a quorum is pushed

The starting design had each client probe through the owner. Safety does not depend on that proof: it only limits how
many writes become `UNKNOWN`. So the broker instead tells its sessions when the stream becomes unavailable, and the
transport's idle timeout covers the client's own link. That is no traffic per stream or producer while nothing changes.

## Any broker serves any stream

A broker that gets a session for a stream starts to follow it. A route is then only a hint, a client keeps its connection
through a failover, and the stall has no metadata round trip by the client in it.
