# Finding bad copies, and records with no copy

## Problem

Nothing read a backlog while the object store was down, and repair started only below two good copies. When no copy was
left, readers retried forever, writes were acknowledged, and `accept-loss` refused, because it compared only disk ids. Before the fix,
`ScrubTest` found damaged segments `intact`, and every case of `MissingDataTest` timed out.

## Scrub

A pass lists the files, waits 10 s, and reads those that still have entries, at 8 MiB/s and past the page cache. Offload trims
a file within about 5 s, so in normal operation only idle streams' checkpoints are read. It uses the code of an ordinary read, and so
finds exactly what a read would fail on. A wrong guess: a corrupt trimmed entry is harmless. In a spill file it hides the entries up to the next seek point.

## Repair

Rewriting only the bad entries would be cheaper, but needs a second write path into write-once segments. The existing
segment copy now also runs for one damaged member, unless a target is full. A member that merely lagged at a roll does not start it, or each restart
during an outage would copy the backlog. An idle stream never meets the rejection that closes a damaged open segment, so the audit closes it.

## Gaps

`ENTRY_NOT_FOUND` from all members is no proof: a broker with stale metadata gets it after a trim, a copy or a roll, and the
targets' metadata can be just as stale. So `GapFinder` reads the metadata linearizably after the replies. Without a controller quorum, or
with a silent member, readers keep waiting.

The owner records the gap as an attribute of the stream. A reported problem would not do: `accept-loss` is decided in the
replicated state, and the gap must outlast a change of owner. Producers are suspended while it is recorded, because `accept-loss`
discards every record after the gap.
