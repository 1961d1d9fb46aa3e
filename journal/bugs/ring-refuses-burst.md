# A burst was refused at 8 MiB of a 64 MiB queue

Found by a model tester. On an idle cluster, 20 of 20 bursts of 24 MiB met `BACKPRESSURE`, and so did an idle producer of another
stream.

**Cause.** All producers share an 8 MiB ring, which an application thread fills faster than the client's thread drains it.

**Fix.** A write that does not fit goes to `OverflowQueue`, and so do all later ones until the client's thread has caught up. The
script then gave 0 of 10.

**Cost.** An append that was refused before now takes a lock and allocates.

**Test.** `FalseRefusalTest.commitsInOrderABurstThatExceedsTheRing`.

## The fix let futures exhaust the heap

Found by a model tester. With dependents that wait 1 ms, 50,000 async appends per second exhausted a heap of 128 MB at 623,443 futures.

**Cause.** No budget counts a future's heap. The ring had bounded the futures that accumulate while the client's thread is busy.

**Fix.** An async append waits for the ring again. Only on the client's thread, where it cannot wait, does it use `OverflowQueue`.
Two runs of the script then had at most 136,404 and 255,844 futures, and no error.

**Test.** `LoopbackTest.acceptsOnlyOneRingOfFuturesWhileTheEventLoopIsBusy`.
