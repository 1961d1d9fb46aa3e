# F4. The owner's zone is cut off, heals, and drops twice more. Until 26 s the former owner reaches clients but no server.
seed: 201
warmup: 3s
duration: 32s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 25s, action: cut, target: {role: owner, stream: 0}, peer: {role: server}}
  - {at: 1s, duration: 7s, action: cut, target: {stream: 0, zone: owner}}
  - {at: 10s, duration: 2s, action: cut, target: {stream: 0, zone: owner, as_of: 1s}}
  - {at: 13s, duration: 3s, action: cut, target: {stream: 0, zone: owner, as_of: 1s}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
  - {from: 21s}
