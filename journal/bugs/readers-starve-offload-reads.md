# Many readers starved offload on the targets

A model tester suspected it from the code, and a model reproduced it in the simulation. A stream of 2 MB/s had an offload backlog, 600 readers read that backlog, and each
background read of a target took 10 ms. In 60 s the stream grew by 6,000 records and the watermark by 1,045; with reads of 50 ms, by 209. Without the readers, the backlog ended within 5 s.

**Cause.** Each subscription had its own read in flight, and a target serves reads in order of arrival. So offload got one share among 600. The weights of `BackgroundScheduler`
apply only while its tokens are the bottleneck. Repair and searches use the same queue.

**Fix.** `SubscriptionReadQueue` limits a broker's subscriptions to 8 concurrent reads on each target. The others wait in the broker, and fail after 1 s as they did in the target's queue.
That wait counts towards a slow read, so that readers still leave a saturated target. The same backlog now ends within 5 s, and within 20 s with reads of 50 ms.

Rejected: a priority in `ReadEntries` changes the wire protocol. One limit for the whole broker would let a hung target block the readers of other targets.

**Cost.** A broker's subscriptions get at most 8 reads of up to 1 MiB from a target in each round trip. With one slow target, 600 readers passed a backlog in 4.2 s instead of 3.4 s.
Offload's share still falls with the number of brokers that read from a target.

**That was not enough.** On real processes, a model tester delayed each `pread` by 2 ms. Beside 240 readers that kept reopening, at most 30% of a backlog was offloaded after 35 s; without them, it ended in 10 s (one run each).
Offload has no priority in the target's queue, and a cancelled read frees its slot while the target still has it. [Read priorities](../recovery-load.md#read-priorities) have since replaced that queue.

**Test.** `ManyReadersTest.offloadDrainsBacklog` fails without the fix. `offloadDrainsBacklogWithVerySlowReads` needs the priorities. Repair was not measured.
