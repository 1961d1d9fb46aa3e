# Cluster time

**Problem.** An entry took the maximum of the previous timestamp and the owner's wall clock, so one jump of 200 ms stamped all later
records. On that code, 14 of the 15 cases of `WrongClockTest` failed: a seek gave offset 124, and the offload lag read 0.

**Design.** Every node keeps the median of the three controllers' wall clocks as an offset to its monotonic clock. A missing controller's
vote is the current offset, so one wrong clock cannot move it while another controller is down. A broker's own clock has no vote,
because it may share a machine with a controller. No other design was built.

**A stream that already has a future timestamp** kept it, with the verdict `HEALTHY`. Timestamps must decrease once to repair that.

| Option | Verdict |
|---|---|
| Decrease them automatically when they are ahead of the cluster time | Rejected by reasoning. The owner cannot tell this from controllers whose clocks are now behind. Then a seek would skip true records, which is worse than starting too early. |
| A counter of resets in the entry header | Rejected by reasoning. Each seek would first have to search for the resets. |
| An operator's command, and the resets in the checkpoint | Chosen. A seek picks the range between two resets, and searches it as before. Takeover and restore already carry checkpoints. |

The status is `DEGRADED` until then. A search's cached answer can be changed by a reset, so its key has the range's start.

**A short jump** is reported for 20 s, and `OrderbusNodeProblem` waits 30 s. A longer report would keep the status `DEGRADED` for
no cause, so `OrderbusClockSkew` fires on one sample.
