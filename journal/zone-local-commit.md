# Zone-local commit

**Problem.** A producer outside the owner's zone paid two cross-zone round trips: to the owner and back, and the owner's
own round trip to a second target. Two thirds of the producers, so the median, pay that.

## The mechanism

The starting design had the target pass each entry on to its zone's follower, with a flag on the entry. That also halves
the owner's cross-zone bytes, but needs a second source of entries and a switch between the two when a target is slow.

Built instead: followers still get entries from the owner, and only two small notices are new. A target copies `Synced`
to the followers in its zone, and the owner sends `OwnerZoneSynced` while it writes to one confirmed segment. The notice
plays the part of the flag. The Spin model's two concerns about flags do not arise: nothing is copied with an entry, and
followers get entries only after a takeover is complete, so an epoch and an index identify an entry.

Counting two notices as two zones needs the zones to be right. A target now counts as reachable only while the boot id
in its probe reply matches the metadata that gives its zone.

## Measurements

`hot-stream.yaml` at half rate, 10 s, alternating, `25ea610` against `c20534c`. The host was contended in all runs but
the last, whose figures are not comparable with the others.

| Run | From the owner: p50, p99 | Zone-local: p50, p99 | Floor p50 in each |
|---|---|---|---|
| 1 | 7.43, 33.9 ms | 5.88, 42.8 ms | 2.78, 2.64 ms |
| 2 | 7.29, 17.5 ms | 4.90, 12.3 ms | 2.96, 2.39 ms |
| 3 | 5.29, 13.1 ms | 2.40, 7.1 ms | 2.49, 1.76 ms |

At full rate on an uncontended host, the one run from the owner gave p50 3.62 ms, and six zone-local runs, made later,
2.59 to 2.89 ms. The difference is about the 1 ms that one round trip predicts, but no clean alternating comparison
exists yet. The simulation passed 100,000 seeds with it, and finds a planted follower that ignores its local copy.

**A side effect.** With only the owner's inbound links from the targets cut, followers keep committing although the owner
cannot. One scenario test had taken resumed writes as proof of a failover, and now waits for the new owner.

## Second version: the target relays

The owner's loop was the bottleneck of a hot stream: seven socket writes per entry, and in bursts more bytes than one
core copies. So the starting design's relay was built after all, and `OwnerZoneSynced` was removed. A follower now
watches all members, which also takes the owner's loop off the path of the sync notice. `baseline` has the first version.

The switch between the two sources was the expected difficulty, and took three attempts:

1. After a relay timeout of 10 ms, the owner sent entries for 1 s. On a saturated machine 9% of a broker's time went to
   such entries: overload made followers ask for more bytes. The hold-down is now 100 ms.
2. A gap in the relay waited for the timeout. A roll to another local target always makes one, so it now switches at once.
3. A model's review found that a steady delay of 8 ms to the local target never reached the timeout, and slowed that zone for
   good. A relay that is late for 100 ms is now left too.

Its gain alone was not measured on a quiet host: the first quiet run with it, and without polling, gave p50 3.06 ms at a
floor of 1.94, against 2.81 at 1.8 before. That is no gain at p50 by itself; the rig's delay line was then the limit, see
[latency.md](latency.md). It halves the owner's cross-zone bytes, which `RelayTest` checks.

## On a slow network

On machines 3 to 9 ms apart, the hottest owner sent two copies too many. I suspected the timeout of 10 ms. A simulation confirmed that, and
found a second cause: where a hop inside a zone is as slow as any other, a relay can always trail the sync notices a little, which counted as late.
The owner's copy is no faster there. Both limits now scale with the latency of a probe to another zone.

The table has the owner's extra copies of each entry, for one seed. A spike adds up to 30 ms to one link for 100 ms.

| One-way delay of each link | Intervals with a spike | Before | After | Ack p50, p99 before, ms | After |
|---|---|---|---|---|---|
| 1.5 to 4.5 ms | 0 | 0 | 0 | 14.9, 19 | 14.9, 19 |
| 1.5 to 4.5 ms | 20% | 0.62 | 0.36 | 27.0, 77 | 29.6, 84 |
| 3 to 9 ms | 0 | 1.00 | 0 | 25.8, 35 | 25.8, 35 |
| 3 to 9 ms | 20% | 0.79 | 0.20 | 42.6, 95 | 43.7, 91 |

The simulation has no bandwidth limit, so it shows the cost of waiting longer, and not the gain of fewer bytes.

In one run on separate machines, the owner of a stream of 35 MB/s still sent 207, which is one extra copy. One follower used its relay nearly all the time.
The other's connection to its target carried only 16 MB/s, so it needed the owner. That target kept relaying entries that were too late to be of use.
