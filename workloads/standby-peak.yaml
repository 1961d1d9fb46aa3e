# Half the venue's peak, copied to a standby 60 ms away: 48 streams, 750k records/s. No faults.
# For the same load without replication, delete the key standby, and run on the same three quarters of the cores.
seed: 1
warmup: 10s
duration: 30s
topology:
  brokers: 2
  storage_targets: 2
  rtt: {a-b: 0.7ms, a-c: 1ms, b-c: 1.3ms}
  object_store_latency: [50ms, 200ms]
  wal_capacity: 10s
standby: {rtt: 60ms, max_lag: 1s}
streams:
  - count: 1
    rate: 100000
    size: 200
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
  - count: 47
    rate: 275000
    zipf: 1
    size: 200
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
expected:
  - ack_latency: {p99: 10ms}
    max_stall: 500ms
