# Every server and client dies at once. The stall limit applies again once the JVMs have started.
seed: 101
warmup: 3s
duration: 22s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 2s, duration: 1s, action: kill, target: {}}
expected:
  - {from: 15s, max_stall: 5s, max_outcome_time: 5s}
