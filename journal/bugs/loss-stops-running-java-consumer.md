# A loss stopped a running Kafka member whose commit had no epoch

A model found this regression of an [earlier fix](resumed-consumer-misses-truncation.md) on real processes (`loss-stops-running-java-consumer`). After an accepted loss at offset 10, two Java consumers at offset 10 failed in `poll`. One had had no record yet, and the other committed `new OffsetAndMetadata(offset + 1)`.

**Cause.** A commit without an epoch was refused while the row was stale, so that the member joined again and fetched its offset. But OffsetFetch refused each stale row.

**Fix.** That refusal marks the group as recovering, for as long as it has members. OffsetFetch then answers a stale row with an offset that skips nothing, and with the current epoch: the lowest of the row's offset, the connection's last offset, and the truncation since that one's epoch.
A connection without an offset uses the stream's lowest resumed offset. After that answer, the connection's commits are admitted.

| Rejected | Why |
|---|---|
| Answer every stale row | A consumer that starts after a loss would no longer learn of it. |
| Mark only the connection | The rebalance can give the topic to a member that has never committed it. |
| Admit a commit at or below the truncation | It helps only the idle consumer, and the other needs the fetch anyway. |

**Cost.** One rebalance, and the member repeats the records since its last surviving commit. On a new connection to a stream with several losses, it repeats those since the lowest one.
A consumer without membership, or a member that moves to another endpoint before its commit is refused, still needs `reader set`.
So does a member that joins again without such a refusal, as after the end of its session. In a run of `resumed-consumer-misses-truncation`, the member joined again and stopped with that error; why it joined again was not examined.

**Test.** `KafkaLossIT`, with one member below the truncation and one beyond it. It does not cover the new connection.
