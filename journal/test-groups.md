# Test groups side by side

## Problem

`./scripts/test` took 24 minutes on 32 cores, and most of them were idle. Maven starts a module only after the tests of its dependencies, the
simulation had four forks, and the real-process tests waited for it.

| Part, measured on a shared machine | Sum of its classes |
|---|---|
| Simulation, 130 classes | 1,078 s, of which `RandomRunTest` 140 s |
| Unit tests of 15 modules | 750 s; the longest module 147 s |
| 22 fault workloads | 8 minutes of fixed duration, plus a cluster's start for each |

## Options

| Option | Result |
|---|---|
| More Maven threads | No gain: the modules form a chain, and each waits for the previous one's tests. |
| `surefire:test` for each module after one build | Maven 3.9 resolves another module only if its compile phase runs in the same process, or if it is installed. Checkouts that share a local repository would overwrite each other's jars. |
| JUnit's console launcher | It would repeat each module's class path, flags and forks. Not built. |
| **One Maven process for each group, with `-Dprebuilt`** | Chosen. The profile turns the compile phase into a no-op, so the reactor resolves the classes that exist. |
| The fault workloads beside the simulation | Rejected. At a load average of 120, two of 15 failed, and one had an ack p50 of 27 ms. They run last and alone. |

A selection by package, `io/orderbus/MODULE/**`, failed first: the `cli` module has tests in three modules' packages. Each group now lists its
files, and the script fails if any test class has no report. Surefire's default pattern `Test*` had also run `TestbedIT` a second time.

## Result

A clean clone took 707 and 727 s on 32 cores, against 1,472 s. That misses the goal of 10 minutes: the build takes about 90 s, the groups side by side 270 s,
and the timed tests 360 s, of which `ContentionIT` runs alone for 60 s. The path for fewer than 8 cores has not been run.
