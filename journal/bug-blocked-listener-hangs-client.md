# A listener that blocks hangs its client (open)

Found by a model in a deployment trial. A latch or `CompletableFuture.allOf(...).join()` in a listener stops all producers and
readers of that client.

**Cause.** Listeners run on the client's only thread.

**Fix.** None was built. Listeners would need their own threads, but `handleTransmit` must return before its write leaves the
process, so each transmission would wait for two changes of thread. A wait for one of the client's own futures already throws, and
`close` reports the blocked stack.

**Test.** `LoopbackTest.commitsOtherProducersWritesWhileAListenerBlocks`, which is expected to fail.
