# Venue peak. A controller, a target and a broker each pause and crash, and then an owner's packets are late. No order may be rejected.
seed: 50
warmup: 8s
duration: 90s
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
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
  - count: 47
    rate: 550000
    zipf: 1
    size: 200
    ramp: {0s: 0.01, 0.1s: 1}
    burst: {interval: 250ms, duration: 5ms, factor: 3}
    matcher: {outputs: 1, size: 200, standby_timeout: 1s}
faults:
  - {at: 2s, duration: 2s, action: pause, target: {role: coordinator}}
  - {at: 7s, duration: 2s, action: kill, target: {role: coordinator}}
  - {at: 13s, duration: 2s, action: pause, target: {role: storage, stream: 0, zone: owner}}
  - {at: 20s, duration: 2s, action: kill, target: {role: storage, stream: 0, zone: owner+1}}
  - {at: 42s, duration: 2s, action: pause, target: {role: owner, stream: 0}}
  - {at: 49s, duration: 2s, action: pause, target: {role: owner, stream: 0, as_of: 42s}}    # now a follower
  - {at: 56s, duration: 2s, action: kill, target: {role: owner, stream: 0, as_of: 42s}}
  - {at: 83s, duration: 4s, action: slow_link, delay: 150ms, one_way: true, target: {role: owner, stream: 0}}
expected:
  - {from: 1s, ack_latency: {p100: 1s}}    # a rejected order has infinite latency
  - {from: 1s, to: 82s, max_stall: 300ms}
  - {from: 85s, max_stall: 100ms}    # the late broker has no clients left
