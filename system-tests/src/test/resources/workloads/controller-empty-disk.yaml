# A new epoch is assigned, and the servers of zone a return with empty disks. Then those of zone b die, so that
# assignments need controller-a. Zone c loses its broker too, so that every stream moves to zone a.
seed: 201
warmup: 3s
duration: 28s
streams:
  - count: 3
    rate: 6000
    producers: {a: 1, b: 1, c: 1}
    matcher: {outputs: 1, standby_timeout: 1s}
    readers:
      - {zones: {a: 1, b: 1, c: 1}}
faults:
  - {at: 1s, duration: 1s, action: kill, target: {role: owner, stream: 0}}
  - {at: 7s, duration: 1s, action: kill, disk: empty, target: {role: server, zone: a}}
  - {at: 20s, action: kill, target: {role: server, zone: b}}
  - {at: 20s, action: kill, target: {role: broker, zone: c}}
expected:
  - {max_stall: 5s, max_refusal_time: 2s, max_outcome_time: 5s}
