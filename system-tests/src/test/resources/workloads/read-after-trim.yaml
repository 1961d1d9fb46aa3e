# The streams grow to several times the WAL's size. Each broker then restarts with an empty cache,
# so the final read from offset 0 must use the object store.
seed: 106
warmup: 3s
duration: 30s
topology:
  wal_capacity: 6s
streams:
  - count: 3
    rate: 3000
    size: 3000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {b: 1}, start: 27s, lag: 30s}
faults:
  - {at: 12s, duration: 1s, action: kill, target: {role: broker, zone: a}}
  - {at: 18s, duration: 1s, action: kill, target: {role: broker, zone: b}}
  - {at: 24s, duration: 1s, action: kill, target: {role: broker, zone: c}}
expected:
  - {max_stall: 5s, max_outcome_time: 5s}
