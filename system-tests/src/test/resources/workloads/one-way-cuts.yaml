# The owner's zone cannot send. Later, the zone of the next owner cannot receive.
seed: 201
warmup: 3s
duration: 28s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 7s, action: cut, one_way: true, target: {stream: 0, zone: owner}}
  - {at: 14s, duration: 7s, action: cut, one_way: true, target: {}, peer: {stream: 0, zone: owner}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
