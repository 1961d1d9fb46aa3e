# One target's syncs take longer than the stall limit. Later every disk is slow, which no change of owner can help.
seed: 201
warmup: 3s
duration: 24s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 7s, action: slow_disk, delay: 6s, target: {role: storage, stream: 0, zone: owner}}
  - {at: 16s, duration: 6s, action: slow_disk, delay: 100ms, target: {role: server}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
  - {from: 17s, to: 21s}
