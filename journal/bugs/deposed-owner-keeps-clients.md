# A deposed idle owner kept its clients

Model testers cut the owner of an idle stream from the controllers only. The stream failed over, but a reader in that zone got 0 of 278
acknowledged records and reported `CAUGHT_UP`. Live producers there timed out, because the old owner consumed their heartbeats.

**Cause.** An owner learned of its replacement only from the metadata or from a rejected write, and an idle owner writes nothing.

**Fix.** When a target's fence rises, it sends `StoreRejected` to the writer of each fenced segment. A notice can be lost with its connection, so after a
reconnection the owner sends `ResumeSegment`, and the member counts toward no quorum until it answers. A takeover fences all members but one, so
the old owner loses its quorum. A lease from the controllers would have stopped commits during their outage.

**Cost.** One small message and its answer for each owned stream, when a link to a target reconnects. Servers need wire version 3.

**Test.** `DeposedOwnerTest`, and `IdleStreamCheck` in the random runs.
