# A target dies and returns. Then another dies for good, so that commits need the first one.
seed: 101
warmup: 3s
duration: 18s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 2s, action: kill, target: {role: storage, zone: a}}
  - {at: 11s, action: kill, target: {role: storage, zone: b}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
