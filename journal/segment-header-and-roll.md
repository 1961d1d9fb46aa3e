# Segment headers, takeover and roll

## The header is an entry

**Problem.** A takeover needs the producer table at some committed index, from the open segment alone. The starting
design gave each segment a header "with no index", which needs its own message, WAL frame, read call and sync notice.

| Option | Cost |
|---|---|
| A separate header record | A second kind of data in every storage path |
| No header: start each new segment at the last checkpoint | Each roll and takeover rewrites up to 4 MiB per stream on three disks, on the failover path |
| Checkpoints in the controller | The tail grows without bound while the controllers or the object store are down |
| **The header is a checkpoint entry with index `startIndex - 1`** | None on the target: a segment is a contiguous run of entries |

Chosen: the last. It shadows a real entry, but every read of history starts at or after `startIndex`, so only a takeover
sees it. These options were compared by reasoning, not built.

Offloaded objects end at checkpoints for a similar reason: the watermark and the trim point become one number, and
"trimming keeps the last checkpoint" follows from "trim below the watermark".

## A roll has a copying phase

**Problem.** In the starting design, entries after the roll's start need both ensembles at once. A bad choice of new
ensemble then stalls a stream whose old ensemble is healthy, until a timeout abandons the roll.

- First idea: commit on the old ensemble alone, and propose whenever the new one has drawn level with the commit index.
  Rejected by reasoning: a target that is in both ensembles syncs the old segment's copy no later than the new one's, so
  under steady load the new segment can stay behind forever.
- Chosen: three phases. The joint rule starts only when the new segment has shown that it works.

The Spin model found two holes in the first statement of this rule, both from proposing at "new quorum index >= commit
index" alone: a roll right after a takeover could drop the recovered tail, and zone-local commit could acknowledge an
entry that only the old ensemble had. Requiring the new segment to reach the last index at the roll's start closes both.

A takeover's second half is the same code with no current segment (`ChainWriter`).

## Changes are confirmed by metadata, not by replies

An owner sends each change to all three controllers, and repeats it until its copy of the metadata shows the change or a
higher epoch. There is no reply to lose or to match, a change of controller leader needs no handling, and an owner never
acts on a chain that its own reader cannot yet see. The cost is three small messages per change.

## Repair replaces a segment

The starting design added "holders" to a segment. Copying the range to a new segment, and swapping that into the chain,
needs no new call on the target and no second list in the metadata. It writes a copy to every member of the new ensemble
where one would do; repair runs only when offload is stuck and two members are gone, so that cost is rare.
