# Repair of a segment with one copy

Seed 50 failed at 5af3ae9 with `no acknowledgement within 3463 ms during ZONE_CUT`. It passed at the parent commit, and again after f43ca8c.

| Time, s | Event |
|---|---|
| 2.94 | Segment 3.1 opens on the targets of zones a and b only. |
| 5.22 | The disk in zone a is erased. The metadata shows its new `diskId`, but nothing starts a repair. |
| 5.26, 5.88, 6.82 | Two changes of owner and one advance of the watermark each restart the audit interval, 2.69 s in this run. |
| 8.07 | All faults are healed, among them some of the object store. The stream's watermark does not advance again. |
| 9.35 | The target in zone c is full. |
| 9.46 | Zone b is cut off with the only copy, about 50 ms before the audit is due. |
| To 14.46 | The new owner cannot read the segment, so offload cannot free space in zone c. Writes get `NO_SPACE`. |

The first guess was that 5af3ae9 had changed the retry of the watermark's proposal. But the owner had nothing to propose. The weakness
is independent of both commits: `SingleCopyRepairTest` failed for three seeds of three after f43ca8c.
With the default tuning, a known single copy stayed for 10 s after the last advance of the watermark. So while a backlog drained, it was not repaired at all.

## Options

| Option | Result |
|---|---|
| A shorter audit interval | Not built. It costs requests for every segment throughout an outage, and each advance of the watermark still restarts it. |
| One audit when the disk changes | Not built. The new disk also causes a roll, which makes a running copy obsolete. |
| Start a copy on every tick | Not built. Each discarded copy uses space. |
| Audit at once, and then with backoff, while the metadata shows one remaining disk | Failed `MissingDataTest`, which gives the three targets wrong directories 2 s apart. The repairs moved the backlog to those directories, which ends the [limit on replaced disks](directory-identity.md). |
| The same, but only if one target has lost its disk, and without third copies | Chosen. While a target is full, the normal interval applies. |

With the fourth option on 5af3ae9, seed 50 starts the copy 5 ms after the erasure, and passes. Its later events differ, so the directed test is the evidence.

## What remains

- The random run applies its lasting fault 1 s after writes resume, without checking that redundancy is restored. P3 covers one fault at a time,
  so a seed can still fail in this way if a target is full or the copy is unfinished.
- The metadata does not show a rolled-back or corrupt disk, or a third member that lagged. Those wait for the periodic audit.
- If every segment on the previous disk has two members, the limit on replaced disks ends for that target sooner than before.
