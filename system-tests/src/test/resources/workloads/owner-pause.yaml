# The owner is paused until it has been replaced, and resumes with its connections and queued input.
seed: 101
warmup: 3s
duration: 14s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 6s, action: pause, target: {role: owner, stream: 0}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
