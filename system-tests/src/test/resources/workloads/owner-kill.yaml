# The owner dies and returns. Then its successor dies for good.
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
  - {at: 1s, duration: 3s, action: kill, target: {role: owner, stream: 0}}
  - {at: 11s, action: kill, target: {role: owner, stream: 0}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
