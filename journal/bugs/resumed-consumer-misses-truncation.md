# A Kafka group's offset had no history

A model restarted a consumer at its group's offset 20, and accepted a loss at 10 before its next record. It skipped ten new records, and its commit cleared the stale mark.
Another run promoted the standby while commits were in flight, and an offset of the lost records was stored as valid (`commit-across-promotion-skips-records`).

**Causes.** OffsetFetch returned no leader epoch, and a client validates only a position that has one. A commit without an epoch was never checked. One with an epoch was checked against one lookup, and stored after another.

**Fix.**

- OffsetFetch returns the epoch.
- A commit stores a `ReaderPosition` of the history that it was checked against, and the claim fails in any other. The client repeats it, and it is checked again.
- A commit without an epoch is refused while the row is stale, or if the connection has last seen the group's offset in another history. A member gets `ILLEGAL_GENERATION`, so it joins again and fetches its offsets.
- A group without an offset starts at the first retained record while a resumed offset is retained. Its name may have been lost, and the default `latest` would skip.

**Rejected.** An error for a group without an offset would need `reader set` for every new group after a promotion. The resumed offset would skip records for a new group with `earliest`.

**Cost.** A commit takes a further lookup and listing, and a fetch of offsets a lookup. After a loss, a new group with `latest` reads the retained stream unless `reader set` has placed it.

**Tests.** `KafkaLossIT` and `KafkaGroupIT.resumedConsumerDetectsARecreatedStream`. Only the script has a commit in flight during a promotion.
