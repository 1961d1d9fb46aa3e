# Cuts that isolate no zone: two zones from each other, an owner from the controller leader, and an owner from the targets.
seed: 201
warmup: 3s
duration: 26s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 7s, action: cut, target: {stream: 0, zone: owner}, peer: {stream: 0, zone: owner+1}}
  - {at: 10s, duration: 6s, action: cut, target: {role: owner, stream: 0}, peer: {role: coordinator}}
  - {at: 18s, duration: 7s, action: cut, target: {role: owner, stream: 0}, peer: {role: storage}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
