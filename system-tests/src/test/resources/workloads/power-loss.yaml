# Every server loses power and its unsynced writes at once. The limits apply again once the JVMs have started.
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
  - {at: 2s, duration: 1s, action: power_loss, target: {role: server}}
expected:
  - {from: 15s, max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
