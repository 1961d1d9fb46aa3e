# A follower took a new generation's first epoch for a past one

A model found it by reading. An epoch is the index of its open plus a random shift, which each generation draws at its first open. A follower that had passed the skip, but not that open, still used the previous shift.
If that was the larger one, the follower took the new epoch for one that will never exist, and closed the client's connection. The client reconnected, so no write got a wrong outcome.

**Fix.** Until the generation has a shift, only the epochs up to the commit index count as reached. `EpochShiftsTest` has the case; it was not reproduced on a cluster.
