# Restore and verify

## The problem

With the controllers' disks gone, the bucket had the records but no stream names, and nothing could start from it. A
restore also cannot know that the old cluster is dead: an upload can land after it, and overlap what the new cluster
appends. The key layout assumes that equal keys have equal content, which two clusters would break.

## Where the history goes

| Option | Time | Late objects |
|---|---|---|
| Continue under the old prefix | Short | Can overwrite or overlap new ones. Unsafe. |
| Copy the history to a new prefix | The whole history is read and written: each object holds its own key, so no server-side copy works. One hour of the peak is 0.7 to 1 TB. | Harmless |
| Refer to the old prefix up to a fixed end | One listing, and one object for each stream | Ignored if they end after that end |

I built the last. Its cost: the old prefix must stay, and the new cluster never deletes from it. I chose that over inherited
deletion, because a drill beside the production cluster must not be able to delete production's history.

A producer epoch is an entry's index. If the restored stream continued at the next index, it would grant the epochs that the
old one granted in its lost tail, and an outcome query for a lost write could find another write. So the index jumps by 2^40.
Only the read path had to learn that: no code computed with indexes across the watermark.

## How the controllers learn the streams

An admin command on a running cluster races with `stream create` for the ids, which are inside every batch and must be kept.
It also needs brokers, which refuse the bucket until the restore has admitted them. So `restore` writes a Raft snapshot
offline. I expected to need it on all three controllers. One is enough: the gate that protects a controller with an empty
disk already lets only the longest log win.

The tool also writes the first object of the new prefix, with the producers closed and a checkpoint. So the broker only
loads one checkpoint, and the replay after an object that ends without one stays out of the takeover.

## Gaps

An owner has up to 16 uploads in flight, so a crash can leave a gap. Ending the stream there silently would also throw away a
year after one lost old object, and the bucket cannot tell the two apart. A rule such as "fewer than 16 objects follow" would
hide real losses in short streams. So the operator chooses, and `verify` lists a gap again after 2 s before it reports it.

## A restart with empty disks

Starting the old `cluster_id` with empty controllers is the likeliest mistake on that day, and would overwrite the history
under the same keys. Before a stream's first upload, its owner now lists whether an object ends beyond its own log. That
misses the case in which the new log has outgrown the old one and then changes its owner. An id of the stream's creation in
the descriptor would close it. It was later closed by [an incarnation](cluster-incarnation.md).

## Measurements

[component-figures.md](component-figures.md#time-of-verify-and-restore) has the times, on generated buckets of 200-byte records.
The machine was oversubscribed, so CPU time says more: about 7 s to start, 2.3 s more for each GiB that `verify` checks, and 0.9 ms
for each small object. `restore` grows by 0.1 ms for each listed key, and by about 20 ms for each stream, which takes
six requests. The start and the cost for each stream are higher than I expected; I have not profiled them.

A reader of about 30 lines of Python, written from the two format pages, read a restored stream across its origin.

SeaweedFS 4.18 needed no change to the S3 client. With `-master.electionTimeout=500ms` it serves 2 s after its start.
