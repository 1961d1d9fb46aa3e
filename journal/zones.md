# The cluster's zones

## The problem

A zone was whatever string a node sent. A target with `zone: A` beside `a`, `b` and `c` entered the ensembles, so two
replicas, which are a quorum, could share a physical zone. On the unfixed code all five cases of `ZoneTest` failed: the
fourth zone entered the ensemble, a restart changed a target's zone, and no problem named a misplaced controller.

## Options

| Option | Verdict |
|---|---|
| A `zones` key in the configuration | Each node has its own copy, so it can be as wrong as `zone`. |
| The first three zones that register | A typo during the first start would exclude a real zone. |
| The zone in the disk's identity | Catches a changed zone, but not a new node or a new disk. |
| A list in the controllers' snapshot | Needs a new log format. |
| **The controllers' zones, as node rows of the metadata** | Chosen. `UpdateNode` already encodes them, so no format changes, and every node receives them. |

## Decisions

- The leader refuses a run when it plans, not when it applies. So old logs replay to the same state.
- A refused node keeps running, logs the cause and reports it. An exit would hide it from the status, and could follow
  from stale metadata. It cannot enter an ensemble, since a broker accepts a probe only from the registered run.
- A target keeps its zone until `node remove`. The first idea was to refuse it only while a chain names it. Offload ends
  that within seconds, and the typo would then have been accepted.
- The zones are recorded again when the controllers' zones are distinct and contain those of all registered nodes. One
  rule so covers a typo at the first start and the replacement of a lost zone.
- Version 0.1.0 never used a controller's zone. Recording arbitrary values could exclude every target after an upgrade,
  so zones that do not fit the registered nodes are reported instead. An already registered target of a fourth zone stays
  registered, because a takeover may need it, and only leaves the new ensembles.
- A controller in the wrong zone still votes. Refusing it would trade a risk for a certain loss of redundancy.
