# Older metadata made two primaries, or hid the only one

A model found both on real processes: `older-metadata-makes-two-primaries` and `older-metadata-hides-primary`.

**How it showed.** East's controllers started on a backup from before a switchover, with `accept-older-metadata`. East was the primary of term 0 again, and both clusters acknowledged different records at one offset
while their link was up. After a switchover and one back, east's term was below its standby's, so clients that list both found no primary. A backup from a primary's time as the standby left two standbys.

**Cause.** The term was only in the controllers' log, and a primary stopped talking to a peer that had yielded once.

**Fix.** `spec/terms.pml` models three rules.

- Targets store the term in their manifest, and report it with the acceptance. `MetadataLossTransitions` continues in that term, and gives each stream its role. So east never takes an append, even while the link is down.
- Each broker of a cluster that has left term 0 reports its term to one broker of the peer every 250 ms, for good (`TermReporter`). That fences a cluster whose targets lack the term too, as before feature level 6. It replaces the report that followed a poll.
- A primary takes the higher number of a peer that has yielded to it.

| Rejected | Why |
|---|---|
| Only keep polling the peer | East takes appends until the next dial, and for as long as the link is down. Each broker of the primary would also keep a copy of the standby's metadata. |
| No appends after older metadata until the peer answers | A backup from term 0 does not know that there is a peer, and a lost standby would block the recovery. |
| The term in the bucket | The acceptance is one change of the controllers, which do not read the bucket. |

**Cost.** One manifest write for each change of the term, about 50 bytes in each heartbeat, and after the first switchover or promotion one connection between each two brokers of the two clusters.

**Open.** Each has a case in `SinglePrimaryTest` that is expected to fail. No fix was built.

- If no target has the last term, both clusters can take appends until the peer's next dial: for about 5 s, or for as long as the link is down. The second rejected option is the only one that needs no record of the term.
- A term holds one peer. A promoted cluster that switches over to a new standby stops dialing its old primary, which returns as a primary. Only a primary's report fences, so the new one would need
  a list of former peers in its term, and `spec/terms.pml` a third cluster. Refusing that switchover until the fence would block it for good once the old region is lost.

**Tests.** `SinglePrimaryTest`, and the random runs of `RecoveryRun`, with the planted bugs `term-not-recorded` and `term-not-reported`.
