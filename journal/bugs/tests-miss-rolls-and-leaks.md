# No test found a lost write in a roll, or a buffer leak

A model found these gaps by reading the tests' history.

| Gap | Change | Seen |
|---|---|---|
| Random runs missed the planted bugs `no-joint-commit` and `sole-segment-during-roll`. | `JointCommitTest` lets only a quorum of the old segment get entries after the proposal. | All three cases fail with either patch. |
| A leak counted only in brokers, and only beyond the cache size. | Every random run ends by deleting all streams. Servers may then hold only their links' buffers. | The new planted bug `buffer-leak`, of 40 bytes for each owner, fails seeds 1 to 3. Seeds 1 to 130 show no leak in the product. |
| One full target raised the limit for recovery from 5 s to 20 s for the rest of a run. | It counts only until the next recovery. | Seeds 1 to 130 pass. |
| A lasting delay enlarged the send queues for the rest of a run. | They shrink again at its heal. | The same. |
| CI's seeds did not have to report corruption. | They must reach every rare path. | 14 of 130 do. |

Two exemptions stay, because the scaled values, which no real cluster has, cause the stall. A send queue of 1 KiB on a delayed link
carries less than the load. A spill limit of seconds of load cannot cover the 8 s after which an owner that cannot upload is replaced.

`WarmUpTest` proves its roll: the warm-up waits for an ensemble without the killed target, and otherwise fails. The 0.2 MiB that its
discarded nodes keep, once in each process, breaks no promise.
