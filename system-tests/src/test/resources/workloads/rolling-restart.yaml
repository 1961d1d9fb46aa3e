# Each zone's servers are stopped gracefully and restarted, one zone at a time.
seed: 201
warmup: 3s
duration: 34s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 3s, action: stop, target: {role: server, zone: a}}
  - {at: 13s, duration: 3s, action: stop, target: {role: server, zone: b}}
  - {at: 25s, duration: 3s, action: stop, target: {role: server, zone: c}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
