# After a pause, `consume --idle-timeout` called a busy stream idle

A model tester stopped the process for 4 s, with a timeout of 3 s. It exited with 9 in 8 of 8 runs, 277 records before the stream's end.

**Cause.** The timeout included the pause, and the proof was the reader's state from before it.

**Fix.** Once the timeout has passed, the command queries the stream's end. It exits with 9 only if it reaches that offset without a delivery. It queries once, because a tag filter can keep a reader just behind a busy stream.

**Test.** `ReaderMonitorTest.doesNotReportABusyStreamAsIdleAfterAPause`.
