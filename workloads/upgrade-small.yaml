# The small form of upgrade.yaml, for --no-warm-up on a shared machine. The stall limit is loose on purpose.
seed: 49
warmup: 3s
duration: 180s
streams:
  - count: 3
    rate: 1000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1}
expected:
  - {max_stall: 2s}
