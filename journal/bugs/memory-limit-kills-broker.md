# The kernel killed a broker that had passed its memory check

A model tester started a broker in containers of 512 to 1,280 MiB. Some were killed with an empty log.

**Cause.** The check counted only direct memory, and only for a broker. With the smallest limits, the resident initial heap was enough to kill the JVM before any check.

**Fix.** `HostMemory` adds the heap, the buffers, the JVM and the warm-up, for every role. Under a cgroup limit below twice the initial heap, the launcher starts with a small heap, so that the check can run.
No JVM flag caps the initial heap at a share of the limit.

**The first estimate was too low.** It gave the warm-up 256 MiB, and a tester's broker was killed at 2 GiB when a postponed warm-up ran beside
full caches. Without a limit, that broker peaked at 2,057 MiB, and at 1,512 when it omitted the warm-up (one run each). The check now counts 640 MiB, also
for targets and controllers, whose warm-ups run the same private cluster but were not measured.

**Test.** `HostMemoryTest`. The launcher's part needs a cgroup, and was checked on real processes only.
