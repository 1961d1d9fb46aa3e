# Final outcomes can follow later results

**Problem.** Acknowledgements [come from the log](acknowledgements-from-the-log.md), and a producer reported all final
outcomes of an epoch before it opened the next. If a lost acknowledgement was in an offloaded entry that no cache held,
the producer committed nothing during an object store outage: 30 s of 30 s in a simulated test. That broke P3 and P6.

The [review](test-changes-review.md) that found it assumed that a fix changes a format. That was wrong. Only the
*offsets* need the log. The result of `CloseProducer` has the epoch's last sequence, which decides *whether* each write
committed, and that is all that the next epoch needs.

| Option | Verdict |
|---|---|
| Offsets of each producer's last window in the checkpoint | Not built: 1.4 MB per checkpoint by the earlier calculation. |
| A result "committed, offset unknown" | Not built: every application would need a case that it never sees in its tests. |
| An outcome query for each write | Not built: a window holds about 10,000 writes, and a broker runs 64 searches. |
| Always continue at the result of `CloseProducer` | Not built: outcomes would race with later commits after every timeout. |
| **Wait 200 ms for the session, then move the writes to an `EndedEpoch`** | Chosen. It changes only the client. |

An `EndedEpoch` holds the writes' headers and a session on the old epoch, which brokers already served. The 200 ms run
from the result of `CloseProducer`, and acknowledgements do not extend them, so a slow replay cannot hold the producer
either. A fenced producer gets its successor's last sequence, not its own, so it rejects nothing until the session ends.

A producer has at most eight ended epochs, and then waits as before. Dropping the oldest would break the promise of a
final outcome. Each needs its own lost acknowledgement in an unreadable entry, and a full outage offloads nothing new.

| Check, in simulation | Result |
|---|---|
| From the end of the cut and the start of the outage to the next commit | 312 ms; with a wait of an hour instead of 200 ms, the test fails at 5 s |
| Seeds 1 to 1,500, without their exemption for this case | None fails |
| Seeds 1,501 to 2,200 | None fails; 5 epochs were detached |
| The same seeds with a wait of 1 ns | None fails; 12 epochs were detached |
| `RandomFaultTest` with unreadable batches, 500 seeds | None fails; 2,349 epochs were detached, up to six at once |

The random simulation rarely reaches this path, so `RandomFaultTest` and `LateOutcomeTest` force it on scripted brokers.

## Rejecting a nearly due backlog

This happens after a reopen, with a margin from the latency, and when a session becomes ready, with a quarter of the write
timeout. Every reopen is followed by a ready session, so one check there with the larger margin looked sufficient. It
failed four overload tests, two of them with producers that did not commit in time. The probable cause is that a
rejection at that point ends the new epoch too. Both calls remain, and share one method.
