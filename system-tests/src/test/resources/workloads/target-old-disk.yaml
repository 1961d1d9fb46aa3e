# A target returns with an old disk. Then the owner and another target die, so that the takeover and commits need it.
seed: 201
warmup: 3s
duration: 20s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 2s, duration: 1s, action: kill, disk: old, target: {role: storage, zone: a}}
  - {at: 12s, action: kill, target: {role: storage, zone: b}}
  - {at: 12s, action: kill, target: {role: owner, stream: 0}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
