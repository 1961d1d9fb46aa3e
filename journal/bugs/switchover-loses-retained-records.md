# A failback and a switchover lost records that the primary kept forever

A model found it on real processes (`standby/switchover-loses-retained-records`). The old primary had expired offsets 0 to 99 while the link was down, and the promoted cluster kept them.
The failback and the switchover back both exited with 0. The other cluster then followed the higher start, so both lost the records.

**Cause.** Three places compared the two clusters, each with its own list: `HistoryComparison` for the copy, `MirrorWriter.confirmHandover`, and `FailbackPlan`. None compared the retained starts, or knew of unreadable ranges.

**Fix.** `StreamComparison` replaces them. It compares identity, origins, start, end, snapshots, settings and unreadable ranges, and `spec/retention.pml` models its rules for the start. The invariant is that a standby has all that its primary retains.

| Case | Rule |
|---|---|
| The old primary has expired more | The failback is refused, and names the offsets. It succeeds once the promoted cluster has expired them too. |
| Both have expired the cut | This needed a full copy before, which a model had seen once. The old primary now exports all that it retains, and restarts at the promoted cluster's start. |
| A switchover, while the standby's start lags | The mirror confirms only with the primary's start. Otherwise the new standby would be ahead, and a longer retention would make that permanent. This was a lead, and the simulation showed it. |
| The standby's history is unreadable | The client refuses the switchover. The mirror's owner does not confirm it either, which covers older clients. |
| A promotion of a stream that differs or is unreadable | It cannot be refused, since the standby is all that is left. The command repeats those problems on standard error, with the first offset that differs. |
| A standby that is ahead already, from an earlier release | It shows `standby_lagging` with the offsets, and takes no switchover. |

One more fault was in the way. The primary admits a snapshot at its start offset, and a mirror that copied it first could never adopt that start. At feature level 6 it can.
A model also read that a failback kept retention marks whose copies of pages it had discarded, until the next settings arrived. It now drops them with the order of the truncation (`RoleChangeTest`).

**Rejected.** Copying the missing records again would lower the start, and a deposed owner's sweep can still delete any key below the old one. Accepting the failback and refusing only the switchover leaves a standby whose promotion loses retained records.
Adopting the start without waiting for the offload would delete pages of evicted producers before their copies are in the bucket.

**Cost.** A switchover within seconds of an expiry waits for one upload of that stream, and is cancelled if the standby's bucket is down. A failback after an expiry in the old primary can wait for up to one retention, because a promoted cluster counts all records as new.
An unreadable range counts only once a scan or a read has found it. A promotion names a divergence only if the standby's brokers have read the primary since their start
(`StandbyHistoryTest.reportsADivergenceAfterARestartWithoutThePrimary`, expected to fail). A fix would store the divergence in the standby's metadata; it was not tried.

**Tests.** `StreamComparisonTest`. The random runs now fail back with a retention, and switch over with an expiring stream. They find the planted bug `handover-ignores-expiry` at seed 22. A run of 200 s on a busy machine ended without finding `failback-ignores-start`.
