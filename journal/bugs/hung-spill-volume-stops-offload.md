# A hung spill volume stopped offload

A model tester found it on real processes. With the spill volume of the local target hung, a backlog was offloaded at 0.35 MB/s, although two other copies were healthy.

**Cause.** The order of sources followed synced probes only, so each fetch first waited 2 s for that target.

**Fix.** A target is read last while it [reports that it cannot read](dead-file-system-counts-as-copy.md), and for a hold-down after a read of 400 ms.

**Test.** `UnreadableCopyTest.offloadsBacklogWhileReadsOfLocalTargetHang`.
