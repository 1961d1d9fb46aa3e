# The bucket's identity

## Problem

Three guards (`ClaimedBucket`, `ClaimedPrefix`, `Archive.awaitUnusedPrefix`) each asked the bucket, once, whether it was somebody else's.
None asked whether it was ours. A broker with the endpoint of an empty store claimed it and advanced the watermark, and the targets
trimmed. And the only proof of ownership was the bucket's oldest object, which a lifecycle rule deletes first.

## Options

| Option | Verdict |
|---|---|
| A random id in the bucket and in the metadata | A copy has the id too, and a lifecycle rule deletes it. |
| The location in the metadata, alone | Misses another store behind one endpoint, and refuses one endpoint for each zone. |
| A counter that each offload raises in the bucket and in the metadata | Serializes the offload of all streams, and adds a PUT to each. |
| The object at each stream's watermark | An idle stream's object is in a stale copy, and can expire in the true bucket. |
| **The cluster's latest offloaded object, and the location** | Chosen. That object expires last, no stale copy has it, and it costs no PUT. |

The first four were rejected by reasoning, not built. A copy of an idle cluster's bucket is complete, so only its location tells it apart.
A broker at an unknown location stores a request, which only brokers of the same bucket see and answer. In a new cluster, the
controllers admit the first location that an owner proposes.

An acknowledged PUT does not say which bucket took it. So the watermark waits for a new check and for a listing that shows the objects.
Objects that it lacks are uploaded again.

## What failed

The check and then the listing, in sequence, delayed the watermark beyond the limit of `BacklogReadTest`. They now run concurrently, and
the listing counts if it also shows the preceding object.

## Not covered

- A complete copy that replaces the bucket behind the same location is accepted. It lacks nothing, and the original is refused afterwards.
- The uploads of `accept-loss` pass the gate, but no listing confirms them.
- A restored cluster still reads the old prefix, because a copy would make a restore as slow as the history is long. `restore` names
  the prefix, and the manual no longer says to delete it.

## Found when the fixes met

- The confirmation by listing could move backwards: keys sort by offset, so after an accepted loss, the objects of lost records follow with
  lower indexes. Two cases of `AcceptedLossTest` crashed a broker. The end now only advances.
- With wrong buckets and deleted markers at any time, 15 of 130 random seeds failed. In 13, a broker claimed another empty bucket, and in two
  of those it uploaded records there. In two more, deleted markers stopped all offload, because a stream's descriptor was stored before its bucket
  was recorded. The simulation now draws these two faults only after the cluster's first offload. **The time before it is an open fault.** A fix
  must commit the claim in the metadata before any other put.
