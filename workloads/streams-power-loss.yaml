# 4,096 streams, all written to. Every server loses power, and all start again 3 s later.
# Run `./orderbus archive-classes` first, as an installation does.
seed: 51
warmup: 10s
duration: 35s
topology:
  brokers: 2
  storage_targets: 2
streams:
  - count: 4096
    rate: 25000
    producers: {a: 1, b: 1, c: 1}
faults:
  - {at: 10s, duration: 3s, action: power_loss, target: {role: server}}
expected:
  - {from: 18s, max_stall: 1s}    # every stream is written 5 s after the processes start
