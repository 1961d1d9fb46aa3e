# One zone loses 5% of its packets. Later the owner loses 30% of its own.
seed: 201
warmup: 3s
duration: 20s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 7s, action: packet_loss, loss: 0.05, target: {stream: 0, zone: owner}}
  - {at: 10s, duration: 8s, action: packet_loss, loss: 0.3, target: {role: owner, stream: 0}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
