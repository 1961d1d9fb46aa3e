# An async append waited for two write timeouts

Found by a model that read the code. In an outage, an append waited for space until the earlier writes had failed, and was then
accepted with a new deadline. So its refusal could take 3 s, against the 2 s of P4.

**Cause.** The failure of the queued writes freed the space that it waited for.

**Fix.** The wait ends with `BACKPRESSURE` when earlier writes fail. A deadline that counts from the call was not chosen: a write that
is accepted late would expire, and fail the others.

**Test.** `LoopbackTest.startsNoSecondTimeoutForAnAppendThatWaitedBehindFailedWrites`.
