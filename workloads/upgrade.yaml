# Venue peak on nine servers, for long enough that scripts/test-upgrade restarts each of them three times.
# The whole rate stores 144 GB of objects, so choose a --rate-factor that fits the machine.
seed: 48
warmup: 8s
duration: 480s
topology:
  rtt: {a-b: 0.7ms, a-c: 1ms, b-c: 1.3ms}
  object_store_latency: [50ms, 200ms]
  wal_capacity: 15s
streams:
  - count: 1
    rate: 200000
    size: 200
    ramp: {0s: 0.01, 0.1s: 1}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
  - count: 47
    rate: 550000
    zipf: 1
    size: 200
    ramp: {0s: 0.01, 0.1s: 1}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
expected:
  - {from: 1s, max_stall: 100ms}
