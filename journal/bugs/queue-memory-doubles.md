# A queue took twice its size in memory

Found by a model tester. With records of 32 KiB, 56 MiB of queued writes exhausted 120 MiB of direct memory.

**Cause.** A write never spans chunks, so each took a whole chunk of 64 KiB. So did a small write between large ones.

**Fix.** A chunk that ends with over 8 KiB unused is copied into one of its exact size. The pool still rounds sizes up.

**Cost.** One more copy of some writes, if they are queued with writes above 8 KiB.

**Test.** `QueueMemoryTest.allocatesLittleMoreThanTheQueuedBytes`.
