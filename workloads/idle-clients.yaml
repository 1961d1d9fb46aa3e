# 5,001 clients that each have their own connections and send one order in 100 s, beside one busy stream.
# All brokers stop at once, and restart.
seed: 49
warmup: 10s
duration: 50s
streams:
  - rate: 5000
    matcher: {outputs: 1}
  - rate: 50
    producers: {a: 1667, b: 1667, c: 1667}
faults:
  - {at: 15s, duration: 2s, action: kill, target: {role: broker}}
expected:
  - {to: 13s, ack_latency: {p99: 10ms}, max_stall: 1s}
  - {from: 27s, max_stall: 1s}    # every client has returned 10 s after the restart
  - {from: 37s, ack_latency: {p99: 10ms}}
