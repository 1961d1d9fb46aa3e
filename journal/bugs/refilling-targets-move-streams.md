# Targets that fill repeatedly move streams (open)

A model tester saw targets with a WAL of 64 MiB fill again after the object store had returned, under batches of the maximum size. Writes and reads stalled for up to 9 s, on a machine with CPU starvation.
A model measured three streams with such batches in the simulation, for 20 s:

| Load | `spill_limit` | Outage before | Longest stall of a stream | Changes of owner |
|---|---|---|---|---|
| 75 MB/s | 4 GiB | 5 s | None; no write is rejected | 0 |
| 75 MB/s | 16 MiB | 5 s | 1.2 s | 1 |
| 75 MB/s | 16 MiB | None | 1.3 s | 4 |
| 38 MB/s | 16 MiB | 5 s | 1.1 s | 2 |

The stall of 9 s did not occur. The targets also fill without an outage: they hold about a second of the load, and `docs/sizing.md` asks for 30 s. Writes are then rejected and resume by themselves, as documented.

**What is broken.** An overload must keep the same owner, and here the controller replaces owners that "cannot commit".

**Likely cause.** The targets alternate between full and available several times a second, and the owners roll each time. `OwnershipPlanner` spares an owner only while that reports the stream as blocked by its targets.

**No fix was tried.** Sparing an owner for longer would also delay the replacement of one that has really failed.

**Test.** `SpaceOverloadTest.keepsOwnersWhileTargetsFillRepeatedly`, expected to fail.
