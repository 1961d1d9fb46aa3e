# A write id answered for another write

A model tester queried a lost write in a re-created cluster, in a second restore from one source, and in a stream that was created again after
a restore. Each answered `committed`, at the offset of another record. `restore --on-gap truncate` before an earlier origin did the same.

**Cause.** An epoch was the index of its open entry. Stream ids and indexes start at 1 in each cluster, and an origin skips a constant.

**Fix.** An epoch is that index plus a random shift below 2^30. The owner draws it at a stream's first open, and at the first after each origin.
Checkpoints list the shifts, so the controllers, the descriptor and the wire protocol are unchanged, and saved ids stay valid. An incarnation in `WriteId`
would have left saved ids and old clients unprotected. A random first index would have changed every use of the empty log.

**Cost.** Checkpoints have format version 4. Only one epoch of a name has a given sequence, so a lost write matches another with a probability of
2^-30. The range keeps a young stream's epochs within the 31 bits in which the rig stores them.

**Test.** `WriteIdTest`.
