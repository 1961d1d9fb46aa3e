# Targets kept the reserve of sessions that had ended

A model suspected it while reading the code, and another showed it in the simulation. After 100 sessions had closed, a target still reported 800 KiB less free space.
Such reserves take up to a quarter of a target, until it restarts.

| Cause | Fix | Test |
|---|---|---|
| An owner that had never had a session sent no count. A member that had missed the previous owner's last count kept an earlier one. | Every owner after the first sends its count, also 0. | `SessionReserveTest` |
| A count that arrived after a stream's last metadata change, its deletion, was never released. | A target ignores the count of an obsolete segment. | `DelayedSessionCountTest` |

**Cost.** One message to each member of a new segment, and after a reconnection.

A target that a roll has left still keeps its last count, until the stream returns or has another owner. That is intended: if the reserve caused the roll, its release would bring the stream back.
