# Transfers that made progress were aborted

A model tester found it on real processes of 68925da. After an outage of 20 s, the backlog did not shrink on a link 1.7 times as
fast as the stream. About 40% of the bytes belonged to aborted uploads.

**Cause.** A request's timeout measured its total time, and the pool doubled its concurrency in each round.

**Fix.** `TransferTimeout` measures the time since the body last moved. That alone does not suffice, since socket buffers and proxies can take a whole object
at once. So `RequestPool` grows quickly only while a request would still end within 3 s, and beyond that by one in four rounds. Copies have their own pool,
so that a confirmation does not queue behind uploads.

**Cost.** A transfer that trickles is abandoned after 50 timeouts, which is 5 minutes for 4 MB.

**Tests.** `SlowTransferTest`, `RequestPoolTest.growsNoFurtherThanTheLinkPermits`.
