# A listener that blocks hangs its client (open)

Found by a model in a deployment trial. A latch or `CompletableFuture.allOf(...).join()` in a listener stops all producers and
readers of that client. `close` throws after 10 s, with the listener's stack.

**Cause.** Callbacks run on the client's only thread, in the middle of its state machines.

**Test.** `LoopbackTest.commitsOtherProducersWritesWhileAListenerBlocks`, marked as expected to fail.

## Tried and failed: a standby thread

In ed78951, results were queued, and callbacks ran at the end of an iteration. A standby thread took over the event loop after a
callback had waited for 100 ms, or had run for 1 s. That test passed, but a model that tested the change found new bugs:

| Trigger | Effect | Cause | Case of `LoopbackTest` |
|---|---|---|---|
| Dependents of futures wait 1 ms each | No `BACKPRESSURE`; 615,563 pending results exhausted a heap of 128 MB | The loop ran between callbacks, and freed the queue faster than futures completed. There was a [second cause](ring-refuses-burst.md) | `boundsThePendingFuturesWhileTheirDependentsAreSlow` |
| Dependents of futures block | 1,714 threads after 40 s, and dependents out of order | Each got a thread | `runsSlowDependentsOfFuturesInOrderOnOneThread` |
| A listener blocks in the logger | The client stopped, and another producer's `close` hung instead of throwing | The standby logged too, and `close` watched only its own listener | `reportsACallbackBlockedInTheLoggerWhenAnotherProducerCloses` |
| A callback that never blocks meets an allocation stall of ZGC for 1 s | Callbacks ran at once and out of order. If it was the client's own, as in a snapshot read, no request completed again | A slow callback cannot be told from a blocked one | `callsNoOtherListenerDuringASlowCall` |

All four cases fail with the standby thread. The last bug is inherent in it, and hits programs that follow the documentation,
while the old bug needs a callback that blocks. So the change was undone.

## Not built: one thread for all callbacks

It would keep callbacks serial, and heartbeats and readers running. But a blocked listener would still delay all other results,
and deadlock if it waits for one. Each result would wait for one change of thread, and each `handleTransmit` for two.

## Not built: interrupting a blocked callback

It keeps callbacks serial, but `CompletableFuture.join`, a monitor and a socket read ignore an interrupt, so it misses the reported case. It would also
close the file channel of a callback that is only slow.
