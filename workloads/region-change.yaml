# 48 streams move to the second region and back, and the standby is then cut off and promoted.
# The clients stay in the first region, so they are 60 ms from the primary between the switchovers.
seed: 1
warmup: 10s
duration: 40s
topology:
  rtt: {a-b: 0.7ms, a-c: 1ms, b-c: 1.3ms}
standby: {rtt: 60ms, switchovers: [5s, 20s], promotion: 32s, max_lag: 1s}
streams:
  - count: 48
    rate: 20000
    zipf: 1
    matcher: {outputs: 1, size: 200}
expected:
  - max_stall: 5s
