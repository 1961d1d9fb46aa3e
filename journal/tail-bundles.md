# One object for many quiet streams

## Problem

A broker [paces its quiet streams](many-streams.md#quiet-streams) at 40 objects a second, because 20,000 of them had caused 11,000 requests a second. That weakened a promise:
a restore lost up to 85 s of such a stream, instead of 5 s. The goal was also at most 1.2 requests for each object.

## Design

Only a watermark needs the [five requests of a confirmation](offload-requests.md), and the promise needs only an upload. So the two are separate: a bundle carries the entries at once, and no watermark counts it.

| Question | Choice | Not chosen |
|---|---|---|
| What a bundle is | A temporary copy, until the streams' own objects follow | The streams' permanent storage. One listing would confirm a whole round, which gives about 1.0 requests for each object. But every read, retention, deletion, renewal and scan would need an index of bundles, and deleting one stream would rewrite objects. |
| Where a part ends | At the commit index | At a checkpoint, which would add an entry with the whole producer table to each stream every 5 s. A restore already reads back to the last checkpoint. |
| The end of a stream | `BundleBucket` shows the parts as objects, and `BundleUnpacker` makes them objects, so `StreamEnd` is unchanged | A second rule in each of its three callers |
| Parts before the last watermark marker | Hidden | Shown. `verify` would then call a stream intact whose readers wait for a lost object. |
| Concurrency | One upload at a time | Several. A crash would leave gaps, for which `restore` asks the operator. |
| Memory of `restore` | A temporary file | The heap: 20,000 streams can have 256 KiB each. A read for each part: 340,000 requests. |

## Requests

**The goal of 1.2 requests for each object is still missed for quiet streams.** Their own objects cost what they did, and the reasoning of [offload-requests.md](offload-requests.md) holds: each confirmation needs three requests in the stream's own key range.
A manifest for each round would replace only the two requests of the watermark marker. That is 4 instead of 6 for a quiet stream, and 1.10 instead of 1.16 for a busy one, for a further stored format. It was not built.

What a bundle changes is the cost of the promise. A broker's requests no longer depend on its number of quiet streams, and a bundle costs two.
In `TailBundleTest`, one broker with 600 streams of one record a second caused 244 requests a second. An object of each stream every 5 s would cause about 430, at the 3.6 requests for each object that 1,800 such streams cost in `OffloadRequestTest`.
For 3,300 streams, the same 244 are 0.37 requests for each stream and interval, by calculation. No real cluster has run with bundles at that size.
