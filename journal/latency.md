# Where the latency goes

These are first measurements, on 32-core virtual machines whose hosts are shared.

## Measure the noise first

The first `hot-stream.yaml` runs gave an ack p50 of 11 to 70 ms. The same commit gave 3.6 ms on a quiet host. Two things
tell such runs apart: steal time (300 to 550 s per run against 3 s), and each thread's run-queue wait in
`/proc/PID/task/TID/schedstat`. The floor in the report moves much less (1.8 to 3.4 ms), so it does not reveal them.

The sensitivity is itself a finding. The owner's event loop is near 100% of a core at 400,000 records/s, so a core that
is a third slower makes it the bottleneck. Aeron Cluster, with more threads, degraded less under similar load.

## The owner's profile at saturation

| Share | Work |
|---|---|
| 40% | Socket writes: each entry goes to three targets, two followers and local readers, and the kernel delivers inline |
| 19% | Encoding: one copy of each entry per connection, into a newly allocated pooled buffer |
| 9% | Accepting batches, including growth of the pending buffer |
| 8% | Socket reads |
| 6% | Applying commits |
| 5% | Offload and catch-up steps |

Not built yet, in order of expected gain: let targets pass entries to followers (two of seven sends); send large entries
without a copy; build an entry in place; keep pooled chunks (the loop takes 3,500 page faults a second).

## What failed

- **Spinners that keep cores awake.** Started outside the rig, they raised p50 to 20 to 47 ms: the rig runs in its own
  session, and automatic scheduling groups give each session an equal share, whatever `SCHED_IDLE` says. Started inside
  it, p50 was 8 to 28 ms with 69 to 254 s of steal time: the host did not have 32 cores to give. Both were removed.
- **A larger per-thread buffer cache in Netty** gave 12.9 against 19.6 ms in one pair of noisy runs. Not evidence; not kept.

## Background work must not starve the loop, or be starved by it

1. **One background step per iteration** let a reader fall behind for good: an iteration takes in up to 256 KiB from
   each connection, and a step sends 256 KiB. Read p99 was 13 to 34 s. Steps now get as much time as the iteration took.
   In comparable noisy runs read p99 was then 2 to 10 s, so this is no cure for a saturated loop.
2. **Outcome searches ran inside the commit handler**, and owners changed during the queries at the end of a run. Each
   probe is now a background step. The next item may have been part of the cause.
3. **The JVM sizes its pools for the whole machine.** When a zone came back and its readers caught up from the object
   store, 32 virtual-thread carriers and up to 12 compiler threads in each of six brokers took every core. The wrong
   guess was allocation stalls: the GC log had none. A wall-clock profile showed one event loop waiting 16% of the time
   for the compile queue's lock. Brokers missed the 200 ms failure timeout, and each failover added load.

| `zone-cut.yaml` at a quarter rate, one run each | Owner changes | Longest stall | Ack p50 |
|---|---|---|---|
| Default pools | 267 | 8.8 s | 16.6 ms |
| 2 compiler threads, 1 concurrent GC thread, 2 carriers | 31 | 0.87 s | 8.9 ms |

The three flags were not measured separately. In `hot-stream.yaml`, ack p99.99 went from 21.5, 24.7 and 40.6 ms to 12.2,
12.9 and 14.9 ms, in runs twenty minutes apart. Brokers are still suspected wrongly when 48 readers start at offset 0 on
a saturated machine; a failure timeout that grows after a false suspicion is the next thing to try.
