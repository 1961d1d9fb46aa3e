# A burst was refused at 8 MiB of a 64 MiB queue

Found by a model tester. On an idle cluster, 20 of 20 bursts of 24 MiB met `BACKPRESSURE`, and so did an idle producer of another
stream.

**Cause.** All producers share an 8 MiB ring, which an application thread fills faster than the client's thread drains it.

**Fix.** A write that does not fit goes to `OverflowQueue`, and so do all later ones until the client's thread has caught up. The
script then gave 0 of 10.

**Cost.** An append that was refused before now takes a lock and allocates.

**Test.** `FalseRefusalTest.commitsInOrderABurstThatExceedsTheRing`.
