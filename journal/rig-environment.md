# The rig's environment

All figures are from a 32-core virtual machine that other builds were using (load average in brackets). They are single
runs, good for choosing between designs and for nothing finer.

## Network

The kernel has no netem, and a fresh machine has iproute2 but no nftables. Selectors can name one process and one
direction, so every ordered pair of processes needs its own condition.

A bridge per zone would need a second mechanism for faults inside a zone. Instead all hosts hang off one router with a
routing table per source: no entry is the kernel's fast path, a blackhole is a cut, and a route to a TUN device is delay
or loss. One `ip -batch` changes everything (306 links in 44 ms).

The delay line was measured with a 200-byte TCP ping-pong at `rtt: 1ms`, idle and beside 24 paced connections of
480 MB/s and about 200,000 delayed packets/s in total. Without the delay line the round trip is about 100 us.

| Design | Idle p50 / p99, us | Loaded p50 / p99, us | Cores, loaded |
|---|---|---|---|
| One sleeping thread per host [7] | 1451 / 1744 | 1479 / 3892 | 7.1 |
| 4 shared threads, sleeping [7] | 1574 / 3199 | 1880 / 11421 | 3.4 |
| 4 threads, always spinning, nice 0 [8 to 32] | 1218 / 3020 | 132984 / 206606 | 3.8 |
| 4 threads, always spinning, nice -15 [32] | 1213 / 2317 | 1434 / 8989 | 3.8 |
| 8 threads, sleeping [25] | 1425 / 1920 | 1341 / 4873 | 5.9 |
| **6 threads, spinning within 100 us of an event** [25] | 1281 / 1569 | 1234 / 4109 | 5.8 |
| One thread per host, and 32 `SCHED_IDLE` spinners [44] | 1250 / 4453 | 1495 / 6723 | 5.3 |

- I guessed 5 to 10 us per packet. It is about 18 us, probably because the write runs the receiver's TCP stack and wakes
  its thread; I did not profile it. Four threads saturate at 200,000 packets/s, hence one thread per five cores.
- A thread per host was the first design. Its threads slept between packets, and waking an idle virtual core added about
  350 us to a round trip.
- Spinning after an arrival as well as before a deadline cost 2.4 cores in `smoke.yaml`. The final version spins only
  before a deadline: 1.1 cores in a workload of the same rate. I did not repeat the table for it.
- `SCHED_IDLE` spinners cut the direct round trip from 100 to 25 us, but on a shared machine the tails got no better.
  They are not used. Try them again on a quiet machine.
- One connection carried 1.0 to 1.4 GB/s. `venue-peak.yaml` itself was not run for these figures.

## Power loss

Cutting the link and killing the process is not enough: the dead process's sockets would retransmit their data and a FIN
once the link is back. So the interface is deleted, and the restart gets a new namespace, which answers old connections
with a reset as a rebooted machine does. Unsynced writes are dropped by `EXT4_IOC_SHUTDOWN` on a loop device. A fault
with `disk: empty` or `old` needs no loop device, so `storage-kill.yaml` and `broker-kill.yaml` use the plain disk.

## Slow disk

Device-mapper is absent, cgroup throttling limits a rate and not a latency, and FUSE would slow every write for the
whole run. An `LD_PRELOAD` library costs one load per call while the fault is off, and needs no root. Its blind spot is
I/O that bypasses libc.

## Old disk

ext4 has no reflink, and freezing a target while gigabytes of WAL are copied would be a fault of its own. So the
directory is copied while the process runs, and only files that changed are copied again under SIGSTOP: 114 ms for a
64 MiB WAL under light load. That is still enough to disturb a window that starts at time 0, so the copy starts 2 s early.

## Cleanup

Shutdown hooks do not run on SIGKILL. The runner is therefore process 1 of its own namespaces, and halts when a pipe from
the command closes; the kernel removes the rest, and a shell in its own session deletes the directory.

## Object store

S3Proxy took 110 MB/s. The JDK's HTTP server with plain files took 784 MB/s cold and 1,379 MB/s warm (3.4 cores), and
served 1,290 MB/s: 32 SDK threads, 8 MiB objects, 50 to 200 ms of latency, into the page cache. That is four times venue
peak, so I did not try Netty.

## Two cores

`smoke.yaml` starts 14 JVMs. Pinned to two cores that other builds also used [56 to 73], so with about one core in
effect, it failed its latency limits either way, but the compiler mattered. With C2, setup and run took 96 CPU seconds
and no order committed; with `-XX:TieredStopAtLevel=1`, 48 CPU seconds, and 84% committed. So the rig turns C2 off on
4 cores or fewer. Two idle cores are not measured yet.
