# Transfers that make progress are aborted (open)

A model tester found it on real processes of 68925da. After an outage of 20 s, the backlog did not shrink on a link 1.7 times as
fast as the stream. About 40% of the bytes belonged to aborted uploads.

**Cause.** A request's timeout measures its total time, and the pool doubles its concurrency in each round.

**Fix.** Not tried yet. The timeout should measure a lack of progress.

**Test.** `SlowTransferTest.completesADownloadThatMakesProgress` is expected to fail. Uploads have the same timeout.
