# What a follower needs from the targets

## Problem

After the [fan-out](fan-out.md), receiving, decrypting and storing input is about a fifth of a broker's loop, and relayed entries are over half of that input.
At the venue, each stream has readers in two zones. So for two streams in three, one follower receives every record and delivers none. The research's prototype of a bound saved 7% of the brokers' time.

## Batch headers only

The [manual](../docs/replication.md#followers-without-readers) has the rule. A committed entry without records is evicted at once, with all before it. So no reader, offload or
new owner can meet one, and each of them already knows how to read what the cache lacks.

The loop benchmark, with both variants at the same time on the same three cores of a busy machine. One pair, in ns for each record:

| Load | Brokers | Busiest broker | Targets | Clients, unchanged |
|---|---|---|---|---|
| The peak | 5,167 to 4,852 (−6%) | −5% | −7% | +1% |
| Twice the peak | 3,113 to 2,807 (−10%) | −4% | −4% | +2% |

**The price is a colder successor.** In the simulation at 1.3 times the peak, each broker of the hottest stream's group was killed, and lost power, in turn. Bytes are scaled to real ones.

| Variant | Brokers' loops before the fault, cores | Read from the targets, MB | Longest acknowledgement after a kill; a power loss, ms | Refused |
|---|---|---|---|---|
| All records | 3.44 | 0 to 55 | 20; 325 | 0 |
| Headers | 3.17 | 0.5 to 80 | 19; 295 | 0 |
| Headers, and the positions of checkpoints | 3.16 | 1 to 17 | 39; 302 | 0 |

The second row uploaded everything above the watermark again, because a new owner trusts an earlier object only if it ends at a checkpoint that it knows. So the log now remembers those positions.
Each row is six single runs of one seed, and the last is on a later commit.

On the rig, with TLS and emulated syncs, one quiet pair each. The histories had no violation. The base is 7d76b69f, and times are in ms.

| Workload | Variant | Rejected | Ack p50, p99 | Read p99 | Longest stall |
|---|---|---|---|---|---|
| `double-peak`, 15 s | All records | 68,538 | 27.3, 262 | 11,461 | 589 |
| | Headers | 0 | 18.2, 93 | 7,864 | 186 |
| `peak-broker-loss`, 18 s | All records | 0 | 6.0, 61.5 | 85 | 206 |
| | Headers | 0 | 6.7, 42.2 | 95 | 206 |

So the failover is no slower, and the relay stays. One pair cannot prove the gain at twice the peak: an earlier run of nearly the same base rejected 10,940, with a p99 of 145 ms.

The saving shrinks when it is needed most. With a broker down, its readers move to the followers, which then need the records again.

**A mistake that no test found.** The follower also uses a committed batch's length, for its confirmed rate and for fair shares. A header now carries the former length in place of the checksum.

## Not built

| Option | Why |
|---|---|
| A follower omits the notices of the third zone's member | Every broker owns streams, so all three links from the targets stay busy. It would save a third of a follower's notices, which I estimate at under 1% of its loop, and one slow member would then delay its commits. |
| Controllers prefer a successor that has the records | The choice by load matters more: the hottest stream must go to the broker that can carry it. |
| Headers at any load | An idle broker gains nothing, and a failover would read the targets. |
