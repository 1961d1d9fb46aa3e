# Operator mistakes and the status in the random simulation

**Problem.** Independent trials by models lost data through a wrong spill directory and a wrong bucket, while the status said
`HEALTHY`. The random simulation could find neither: it never changed a node's configuration, and never judged the status.

## Faults

A wrong setting is a fault like any other: it restarts the node, and its heal restarts the node with the right setting. An
empty data directory counts as a lost disk, so only the one target and controller that a run may damage get one.

## The status

| Option | Result |
|---|---|
| Expect a problem for each injected fault. | Not built. Many faults are masked, so the check would repeat the product's diagnosis. |
| Compare the status with progress in the existing phases. | Too weak: their faults last at most about 5 s, which is little more than one object store timeout. |
| The same, with a phase of faults that last 25 s. | Chosen, in 15% of the runs, to limit their cost. |

The new draws give every seed another schedule, also the seeds that once failed.
