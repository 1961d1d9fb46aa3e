# The CPU time of an idle controller

**Problem.** A controller used 0.1 to 0.25 cores in the rig, with 48 streams. The suspects were the rig's poll of the admin API every 100 ms,
and the C1 compiler.

**Measurement.** A local cluster with 48 idle streams, on a machine with a load average of over 100. Each controller used 0.10 to 0.13 cores
with that poll, and 0.10 to 0.11 without it. So the poll is not the cause. One event loop was scheduled 460 times a second, for 200 µs each.

| Part of a 10 s profile of all three | Share |
|---|---|
| The kernel, mostly `epoll_wait`, `send` and `recv` | 24% |
| `reconcileState`, of which `ClusterHealth` and its users are 9 points | 15% |
| Decoding messages | 13% |
| Handling them | 8% |
| Timers | 7% |
| The collector | 5% |
| Encoding | 4% |

**Nothing was changed.** The cost follows the number of heartbeats and health reports, eight of each per `failure_timeout` and peer, and no
part of it is large. Fewer messages would change failure detection. C2 was not tried.

## At the venue's load

Three controllers use 0.6 cores at the peak. At 0.3 of it, with TLS, they used 0.18 to 0.24 each, nearly all on the event loop, and sent 900 packets a second each. So the cost hardly follows the rate.
In 2,009 samples of one follower, applying the 48 streams' changes took 2%, and publishing 3%. Reading and handling messages took 37%, `reconcileState` 11%, socket writes 11% and the tick 6%; no method above them stood out.
That is about 200 µs for each packet sent, in code that only C1 has compiled and that runs too rarely to stay in the caches, which I infer and did not measure. Nothing was changed for it.
