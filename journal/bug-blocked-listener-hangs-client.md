# A listener that blocked hung its client

Found by a model in a deployment trial. A latch or `CompletableFuture.allOf(...).join()` in a listener stopped all producers and
readers of that client.

**Cause.** Callbacks ran on the client's only thread, in the middle of its state machines.

**Fix.** Results are queued, and callbacks run at the end of the same iteration, where the state is consistent. A standby thread
takes over the event loop from one that a callback blocks (`LoopThreads`). Only that listener's results then wait. Futures pass
them, since the listener may be waiting for one. A batch is sent once `handleTransmit` has returned for its writes.

A separate thread for callbacks was not built: each result would wait for one change of thread, and each `handleTransmit` for two.

**Cost.** A copy of 26 bytes and one atomic operation per result, and a thread that wakes every 20 ms. A block still pauses the
client for about 100 ms, or 1 s if the callback spins or does I/O. Different listeners can run at once while one is blocked.

**Test.** Five cases of `LoopbackTest`, from `commitsOtherProducersWritesWhileAListenerBlocks` on.
