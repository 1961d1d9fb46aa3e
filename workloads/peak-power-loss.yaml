# Venue peak. Every server loses power, and all start again 3 s later, with WALs that have wrapped around.
# Run `./orderbus archive-classes` first, as an installation does.
seed: 50
warmup: 8s
duration: 45s
topology:
  brokers: 2
  storage_targets: 2
  rtt: {a-b: 0.7ms, a-c: 1ms, b-c: 1.3ms}
  object_store_latency: [50ms, 200ms]
  wal_capacity: 15s
streams:
  - count: 1
    rate: 200000
    size: 200
    ramp: {0s: 0.01, 0.1s: 1}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200}
  - count: 47
    rate: 550000
    zipf: 1
    size: 200
    ramp: {0s: 0.01, 0.1s: 1}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200}
faults:
  - {at: 12s, duration: 3s, action: power_loss, target: {role: server}}
expected:
  - {from: 12s, max_stall: 8s}    # writes resume 5 s after the processes start
  - {from: 35s, max_stall: 300ms}    # the servers have compiled their code, and refuse nothing
