# A zone's heal on links of 400 Mbit/s

A model tester once saw the writes of the two healthy zones stall for 1.5 s when a zone healed, on a machine with CPU starvation. A model rebuilt the case in the simulation: 50 MB/s in each direction
for each server, six streams of small records, and nine of 1 MiB records at 4.7 MB/s in all, with a producer and a reader of each stream in each zone. One zone was cut off for about 12 s.

The longest acknowledgement of a small record in the healthy zones:

| The 27 producers of large records append | Runs | Before the cut | In the 10 s after the heal |
|---|---|---|---|
| At even distances | 4 | 125 to 193 ms | 203 to 231 ms |
| At random phases, like the tester's | 3 | 160 to 463 ms | 227 to 506 ms |
| All within 27 ms | 2 | 1.0 to 1.2 s | 1.4 to 1.9 s; in one run, 55 writes were rejected and 150 unknown |

A stall of the reported length needs a burst of large records, which takes over a second on these links without any fault. The heal adds up to 0.7 s to it, and under 0.1 s otherwise.
Every stream returned to three zones. No promise is broken: acknowledgements resumed within 5 s, and such a burst is an overload.
