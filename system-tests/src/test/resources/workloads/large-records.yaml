# Records of the maximum size, mixed with small ones, through the death of the owner and of a target.
seed: 107
warmup: 3s
duration: 12s
streams:
  - rate: 200
    size: {1048576: 1, 64: 19}
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 3s, action: kill, target: {role: owner, stream: 0}}
  - {at: 7s, duration: 2s, action: kill, target: {role: storage, stream: 0, zone: owner}}
expected:
  - {max_stall: 5s, max_outcome_time: 5s}
