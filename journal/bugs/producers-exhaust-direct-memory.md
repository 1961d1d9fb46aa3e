# Queues exhausted direct memory, and the client stopped

Found by a model that read the code, and reproduced by a model tester: four producers, `-Xmx128m`, 100 MB/s, and brokers paused
for 3 s.

**Cause.** Only each queue had a limit.

**Fix.** `MemoryBudget` limits the writes of all clients of a process to half of the direct memory that their fixed buffers leave.
A producer holds at most eight times the unused budget, so a stalled stream leaves some for the others. The budget does not
measure what readers and the application use.

**Cost.** One more atomic update for each append, which was not measured. Below about 170 MiB of direct memory, one producer
cannot fill a queue of 64 MiB.

**Test.** `QueueMemoryTest.answersFullMemoryWithBackpressureAndLeavesSomeForOtherProducers`.
