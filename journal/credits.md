# Credits

The targets grant [credit](#target-credit-the-second-design). The rest of this entry is about a first design, which is not in the product.

**Problem.** The write path has no flow control. A full write queue answers `NO_SPACE`, pings wait behind entries, and the client infers its admission from latency; see [overload.md](overload.md).

It is merged in `d688961` and removed in `1253ad3`. To continue it, revert the latter.

## The design

- **Target to owner** (`5f61ac3`). A link has at most 2 MiB in flight, a stream advances at its quorum's pace, and a full queue withholds credit.
- **Broker to producer** (`b4cc517`, `6454a62`). The producer's own broker, not the owner, sizes its window from the queueing delay, for which `Append` carries its send time.
- **Client.** One queue limit for the whole client, and timers that are fractions of the write timeout. `AdmissionControl`, `SendWindow`, the drop and the suspension are deleted. A smaller backlog limit and the slow start remain.

## Results

In simulation with one seed, 75 of 80 selected cases pass. Among them are twice the capacity of CPU or disk, a stall of all disks for 1.2 s, and the tail that only one target holds. These fail:

| Case | Result |
|---|---|
| Saturated disks with a high latency, two cases | 2,037 and 5,192 unknown writes. The windows probably shrink before the sync latency is known. |
| A stall that every write should survive | Some do not commit. |
| Fair shares under overload | They differ 2.8 times, against a limit of 2. It passed with a cube root in the window's law, before a square root and a rebase. |
| The network as the bottleneck | Shares differ 1.65 times, against 1.5. The owner and the goodput hold. |

**On real processes it is much worse.** One quiet run of `venue-peak.yaml` with TLS for 20 s, just before `6454a62`, rejected 18,794 orders, stalled for 1.4 s and changed 9 owners. Its ack p99 was 325 ms, against 8 to 12 ms without credits.
That is not traced. The episodes last about a second, so a guess is that one delay shrinks the windows below the offered load, and they grow back slowly.

## What is left

Measure `5f61ac3` alone first. The design also counts a round trip above 60 ms as queueing, and bounds an owner's uncommitted bytes only softly, at about 21 MiB for each forwarding broker. It has had no lint, random seeds or documentation.

## Target credit, the second design

**Problem.** A target read whatever brokers sent. Beyond its write queue, `DeferredEntries` held up to 128 MiB for a connection and 1 GiB in all, polled every millisecond, and then closed the connection.
All brokers shared one FIFO, so a takeover's header waited behind another broker's backlog.

Latency plays no part in the new rule, and the link stays writable, so peer health cannot read a lack of credit as congestion.

| Question | Choice | Why not the other |
|---|---|---|
| When does credit return? | When the write queue takes the entry | The design review proposed `Synced`. A window must then cover the disk's latency too, which is the 128 MiB of the queue itself. `Synced` is also for each segment, goes to followers, and never comes for a duplicate or a rejected entry. |
| Does a grant reserve space in the queue? | No. A window waits in front of it. | Idle brokers would hold the queue of a small WAL, or each would need a round trip before its first entry. |
| Forwarded entries? | No credit; a full queue drops them | The forwarder would have to queue them. The owner already sends directly after a drop. |
| Repairs? | They use credit, but do not wait for it | Each has only one fetch unsynced. |

In `TargetCreditTest`, all disks hang for 0.7 s at 60 MB/s. When the owner ignores its credit, each target receives 42.7 MB, and that grows with the stall. With credit, it is the queue and one window.
No gain in latency is expected, and none was measured. At full speed, the cost is one small message for each MiB.

The test's first version had a WAL of 7.5 MiB, and writes were rejected after the stall: 4,224 with credit, and 1,536 without. With a WAL of 128 MiB, none are.

The first version granted the whole window at a connection's first entry. That one message shifted the simulation's random numbers, and `SlowStoreTest` counted 17 watermarks where it requires over 20.
The first grant now follows the first MiB, so a broker with little traffic holds only 2 MiB. That does not repair the test's margin: before any credit, seeds 1 to 10 gave 24, 23, 24, 24, 20, 21, 24, 16, 12 and 19.
