# F1. Each zone is cut off in turn, with its clients, one second after the previous cut has healed.
seed: 201
warmup: 3s
duration: 38s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 8s, action: cut, target: {zone: a}}
  - {at: 10s, duration: 8s, action: cut, target: {zone: b}}
  - {at: 19s, duration: 8s, action: cut, target: {zone: c}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
  - {from: 1s, to: 9s}
  - {from: 10s, to: 18s}
  - {from: 19s, to: 27s}
  - {from: 33s}
