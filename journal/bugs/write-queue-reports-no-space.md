# A full write queue was reported as a full disk

Found by a model that read the code. In a simulation at 160 MB/s, a stall of all disks for 1 s gave `NO_SPACE` and `GAP`
rejections.

**Cause.** `WalWriter` rejected entries beyond 32 queued groups, and an owner gives up a member that rejects.

**Fix.** `DeferredEntries` holds them back, before the fence is checked. A broker's limit on uncommitted bytes bounds what a
member of the quorum gets. A target that is 128 MiB further behind closes the connection. That simulation then had no rejection,
failed write or change of owner; it is too large for the test suite.

**Cost.** A stalled target holds up to 1 GiB more of direct memory.

**Test.** `SegmentProtocolTest.storesEntriesBeyondWriteQueue` and `fencesEntriesThatWaitForWriteQueue`. They replace
`rejectsEntriesBeyondWriteQueue`, which required the false answer. The closing of a connection has no test, and nothing was run on
real processes.
