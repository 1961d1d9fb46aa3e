# One stream with a matcher, and 1,002 readers that each have their own client and connections.
seed: 50
warmup: 15s
duration: 30s
topology:
  brokers: 2
  storage_targets: 2
streams:
  - rate: 250
    matcher: {outputs: 1}
    readers:
      - {zones: {a: 334, b: 334, c: 334}, own_clients: true}
expected:
  - {ack_latency: {p99: 10ms}, output_latency: {p99: 20ms}, read_latency: {p99: 100ms}, max_stall: 1s}
