# F3. Twelve producers send bursts to one stream, and there is no fault. Slow and stuck readers hurt only themselves.
seed: 220
warmup: 3s
duration: 15s
streams:
  - rate: 50000
    ramp: {0s: 0.1, 3s: 1}
    producers: {a: 4, b: 4, c: 4}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1}
    readers:
      - {zones: {a: 1, b: 1, c: 1}, speed: 0}
      - {zones: {b: 1}, speed: 0.2}
expected:
  - {max_stall: 5s, max_outcome_time: 5s}
