# The controller leader dies for good. The other two must then replace a dead owner.
seed: 101
warmup: 3s
duration: 10s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, action: kill, target: {role: coordinator}}
  - {at: 3s, action: kill, target: {role: owner, stream: 0}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
