# Cluster time

**Problem.** An entry took the maximum of the previous timestamp and the owner's wall clock, so one jump of 200 ms stamped all later
records. On that code, 14 of the 15 cases of `WrongClockTest` failed: a seek gave offset 124, and the offload lag read 0.

**Design.** Every node keeps the median of the three controllers' wall clocks as an offset to its monotonic clock. A missing controller's
vote is the current offset, so one wrong clock cannot move it while another controller is down. A broker's own clock has no vote,
because it may share a machine with a controller. No other design was built.

**Open.** A stream that already has a future timestamp keeps it, and shows `timestamps_ahead`. A repair needs timestamps that can
decrease, and so a counter in the entry header. A jump is reported for 20 s, which is shorter than the 30 s of `OrderbusNodeProblem`.
