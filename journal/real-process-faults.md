# Fault tests on real processes

## Problem

The simulation runs the protocol classes, but not Netty, its buffer pool, the kernel's TCP, real disks, the S3 SDK or a
cold JVM. The promises must also hold with those, and CI has a few minutes to show it.

## Design

Each test is a short workload file, run by `./orderbus workload run`. That gives it its own namespaces, open-loop load
and the full history checker, for about 15 lines of YAML. A fixture on loopback was the alternative: it cannot cut a zone
or drop unsynced writes, and would need a second checker. It is used only for bad input.

A run that passes proves little if the fault missed, so each test also asserts the effect:

| Claim | Evidence |
|---|---|
| A restarted target or controller works again | A second one then dies for good, so the quorum needs the first. |
| The WAL was trimmed, and history came from the object store | The stream is over three times the files that each target keeps, and every broker has restarted. |
| The WAL is capped, and the backlog spills and drains | File sizes, sampled every 100 ms from outside. |
| Spilled data is readable during the outage | Every cache is emptied, and matchers that were down for 25 s reach the tail before the store returns. |
| A slow disk is left out | Its sync delay is longer than the stall limit. |

The limits are the promises: 5 s stall, 2 s refusal, 5 s outcome. When every server dies at once, no promise bounds the
restart, and the limits apply from 12 s after it.

## Bugs found

1. **Use after release.** A paused owner crashed 250 ms after it resumed: `acks length=60598 is not a multiple of 32`.
   A connection closed in the same loop iteration in which it had queued an acknowledgement. It released its buffer, the
   pool gave the same object to another owner, and the deferred flush then read that owner's bytes. Had their length
   been a multiple of 32, it would have cleared them silently. The links to peers and the client's links had the same
   pattern. The simulation's allocator does not recycle objects, so it cannot show this.
2. **Hold-downs erased by a 30 ms outage.** A log showed `balance` moving a stream to a broker 7 ms after it came up,
   10 s after a failover. Any moment without a healthy broker counted as a start of the cluster, in which balancing has
   no delay. A start now ends as soon as a broker process from before it is healthy again.

One failure was the test's: it expected a `CLOSE` frame after a wrong preamble. A peer with another version could not
parse one, and learns the cause from the server's preamble instead.

## CPU starvation

At first, most runs had rejections and changes of owner before their first fault. I suspected a blocking call on the
event loop. Stack samples every 15 ms showed none: cold brokers were busy for up to 1.4 s at a time with class loading,
codec derivation and interpreted code. Meanwhile 14 JVMs per run, each sized for the whole machine, were compiling.

Three runs at once on 14 cores, one run each, with the same files:

| Workload | Default JVM sizing: stall, rejected | `-XX:ActiveProcessorCount=2`: stall, rejected |
|---|---|---|
| `rolling-restart` | 3.4 s, 13,382 | 0.5 s, 0 |
| `lossy-link` | 4.7 s, 19,165 | 0.7 s, 0 |
| `single-link-cuts` | 6.0 s, 18,344 | 1.8 s, 2,962 |

So the tests set that flag, with which the rig also selects the C1 compiler only. No limit, time, rate or seed changed.
The cost is that these tests do not run C2-compiled code. They run one at a time for every 8 cores.

With the flag, at 4.7 cores per run, all 21 workloads met their limits. One test failed its own assertion: 3 s after
traffic started, three cold brokers each missed the failure timeout in turn, the later ones during their first takeover.
Part of that work was the derivation of codecs at their first use, 280 to 340 ms of CPU for all message types. Servers
now derive them on another thread at start. The effect on false suspicions is not measured, and class loading remains.

On 18 cores shared with builds, at a load average above 100, the flag is not enough: event loops miss the 200 ms failure
timeout, owners and controller leaders change every second, and stalls reach 6 s. No such run had a safety violation.
The failure timeout is fixed, so the product does not adapt to a starved machine.
