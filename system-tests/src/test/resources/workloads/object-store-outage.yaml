# F2. The object store hangs for six times the WAL's capacity. During the outage the owner and a target restart, and so
# does every other broker, which empties the caches. The matchers are down for most of it, and then catch up from spill.
seed: 221
warmup: 3s
duration: 60s
topology:
  wal_capacity: 7s
streams:
  - count: 3
    rate: 3000
    size: 3000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1}
    readers:
      - {zones: {a: 1}}
      - {zones: {c: 1}, start: 30s, lag: 27s}
faults:
  - {at: 1s, duration: 42s, action: cut, target: {role: object_store}}
  - {at: 3s, duration: 25s, action: kill, target: {role: matcher}}
  - {at: 12s, duration: 1s, action: kill, target: {role: owner, stream: 0}}
  - {at: 15s, duration: 1s, action: kill, target: {role: storage, zone: b}}
  - {at: 19s, duration: 1s, action: kill, target: {role: broker, stream: 0, zone: owner+1, as_of: 12s}}
  - {at: 26s, duration: 1s, action: kill, target: {role: broker, stream: 0, zone: owner+2, as_of: 12s}}
expected:
  - {max_stall: 5s, max_outcome_time: 5s}
  - {from: 41s, to: 42s}
