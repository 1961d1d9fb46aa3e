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
- A bucket at the recorded location that has lost the latest object and all markers is refused until `adopt-bucket`. It equals another
  server behind the same endpoint, and records that are offloaded there are lost when the endpoint switches back.
- Before the first offload, a cluster with one registered broker accepts any empty bucket at the recorded location.
- An endpoint that switches twice for half of the brokers, within the seconds between a repeated upload and the next object, can still
  make the other bucket look current. So can one that alternates with each request.
- A restored cluster still reads the old prefix, because a copy would make a restore as slow as the history is long. `restore` names
  the prefix, and the manual no longer says to delete it.

## Found when the fixes met

- The confirmation by listing could move backwards: keys sort by offset, so after an accepted loss, the objects of lost records follow with
  lower indexes. Two cases of `AcceptedLossTest` crashed a broker. The end now only advances.
- With wrong buckets and deleted markers at any time, 15 of 130 random seeds failed. In 13, a broker claimed another empty bucket, and in two
  of those it uploaded records there. In two more, deleted markers stopped all offload, because a stream's descriptor was stored before its bucket
  was recorded. Commit ddfd705 drew these faults only after the first offload, which hid the fault.

## Before the first offload

The simulated wrong bucket had the right one's location, as a server behind a switched endpoint has. The simulation now draws both kinds.

| Option | Verdict |
|---|---|
| Commit the location, and then store the claim | The first owner decides, even if it is the one wrong broker. Misses another server behind the same endpoint. |
| Commit a random id that the claim has | The same race, and an expired claim stops offload. |
| **Most registered brokers vote in the bucket, and the location is committed before any object** | Chosen. A wrong bucket gets one vote and nothing else. |

The first two were rejected by reasoning. A tombstone keeps its stream's location, so deleting all streams does not make the cluster new.

Half of the votes sufficed at first. Six of about 700 seeds failed, and those that were traced had removed one of three brokers, so the wrong
broker was half of the rest.

The first version took seven round trips from a broker's start to its first upload instead of four, and `BacklogReadTest` and `FullTargetTest`
failed. The three listings of a new cluster now run concurrently, and a listed vote replaces the listing after the claim. That version also
held the upload probe until the location was recorded, so a new cluster never moved a stream off a broker that could not upload.

## Misrouted uploads

An upload within 1 s of a switch reaches the other server. Once it is repeated in the right bucket, both have the latest object.
`EndpointSwitchTest` reproduced that with one switch of one broker, and with two switches of all. Now a bucket without the claim needs the
election again, and an owner that repeats an upload extends the log, so the latest object is soon one that was uploaded once.
`accept-loss` confirms its uploads and its continuation by listing, as offload does.

## Idle clusters

The offload marker was stored hourly, so a deletion by age in the first idle hour stopped offload. It now follows 5 to 10 s without an offload,
and then doubling intervals. That makes a misrouted marker likelier, so it counts only with the claim, which is stored one check earlier.

## Votes on stale metadata

In seed 701401, a restarted broker reached only an isolated controller, whose metadata preceded the first offload, and voted in a wrong bucket.
Such votes do add up: in a directed test, two of three brokers with that controller claimed an empty bucket after the cluster had offloaded.
By reading, one broker sufficed if the stale metadata listed no other. Also by reading, the watermark was safe, because an owner's
metadata is as new as its epoch, and each advance needs a new check. But a put within 1 s of the stale check could reach that bucket, and a
claim beside a misrouted latest object skips the election.

| Option | Verdict |
|---|---|
| Check no bucket before the metadata is confirmed | A broker that restarts without a controller quorum could not read history. |
| Confirm once in each run | Misses an endpoint that switches while the broker is cut off. |
| **While the metadata names no object, read it linearizably before each vote or claim** | Chosen. If the read fails or changes the identity, the check starts again. A bucket that needs no marker costs nothing. |

The first two were rejected by reasoning. The third was 9a67b0c, and 5bdc086 reverted it for a while, because two fault tests failed with it.
Its changed traces had exposed two faults that have nothing to do with the bucket:

| Test | Guess | Cause in the trace |
|---|---|---|
| `StorageCapacityTest.offloadsClosedSegmentsDuringTakeoverWhileTargetIsFull` | Wrong: the read delays the first election until the store's outage | Two brokers detected one cut 27 ms apart, and the stream [moved to the second](ownership.md#a-common-cut-during-a-takeover), which could not fence. |
| `ManyStreamsTest.keepsSessionsAndRollsOnceWhenZoneFailsAndReturns` | Right: a split vote | Two controllers [requested pre-votes](controller-consensus.md#split-votes) 0.45 ms apart. |

## A watermark on stale metadata

"The watermark was safe" was wrong. An owner's metadata can name an older object than the cluster's latest, and a copy that has this object
passes the check. The owner then confirmed its uploads in the copy, and proposed the watermark when it reached the controllers again. From then on
the copy counted as the cluster's bucket, without the objects that other owners had offloaded meanwhile.

A confirmation now needs a linearizable read that is at most 1 s old. All streams of a broker share it, so it costs one request per second and broker.
Without a controller quorum the watermark cannot advance anyway, but the unconfirmed objects can then exceed one listing, so that continues by pages.

Two cases remain, and no check by a broker can close them. If two servers behind one location each have the cluster's latest object, two owners can
confirm in different ones within that second. And an endpoint that alternates with each request can pass a check in one server and a listing in the
other. The first needs a watermark that is conditional on the previous offload of any stream, which allows one offload per check, or about 8 a second
for the whole cluster. The second needs an identity in each response, which S3 does not have. In both, every object exists in one of the two servers.
