# Where a stream ends

## The problem

Three implementations decided where a stream ends, each from other evidence. A model reviewer compared them, and a model tester showed the first row on real processes.

| Bucket | `verify` | `restore` | Loss assessment |
|---|---|---|---|
| The last object is lost, and the marker remains | `intact`: the marker could only lower the end | Exit code 0, and offsets used again: it never read the marker | Waited |
| The object that ends the last origin is lost | `intact` | Corrupt | Waited forever |
| A gap, and no marker | A gap | A gap | An unfinished upload, unless a checkpoint or 16 later objects disproved that. It dropped the later records. |
| Only the marker of a stream remains | Not mentioned | Not mentioned | Waited |

`ArchiveAdoption` had a fourth search, for lost objects after an origin.

## The design

`StreamEnd.resolve` is a pure function of the descriptor, the objects' keys, the highest watermark in a checkpoint and the last marker. A missing entry is an unfinished upload
only if a current marker says so; all others are lost. The callers differ in how they collect that evidence, and in what they may do about a loss.

| Choice | Taken | Rejected, and why |
|---|---|---|
| A gap without a current marker | A loss, so later records stay | An unfinished upload. A wrong guess then drops offloaded records and reuses offsets, whereas now it leaves an unreadable range. |
| The rule of 16 later objects | Deleted | Overlapping uploads of several owners can exceed any count, which would give `verify` a false gap. The targets' watermark replaces it. |
| When to read the marker | After the objects, followed by one more listing if the marker is beyond them | Before the objects. The listing would start at the oldest delete marker of a versioned bucket, and a running cluster's checkpoints would outdate the marker. |
| `restore` after an unfinished upload | Still needs `--on-gap`, and names the cause | Ending there silently, as `verify` does. The later objects hold acknowledged records. |

## The targets' watermark

If the bucket loses objects and marker together, only the targets still know the watermark. They now store it in the manifest, which is written before a trimmed file is reused.
That adds 20 bytes for each stream to a write that already followed each watermark within 1 s, and reserves as much for the limit of streams.

The operator accepts a lost tail by deleting the markers. If the assessment read the targets each time, that would no longer work, and a new command would be needed.
So `MarkerRepair` turns the targets' watermark into a marker once, before the metadata adopts the bucket. From there on the marker is the only evidence, and `verify` and `restore` see it too.

At first each watermark waited for that second. A cluster that was killed right after an offload had then not stored it, which the first tests missed: their WAL files were so small that each trim wrote the manifest.
Now one watermark a second is written at once. Only those of a busy cluster's last second can be missing.

A model tester suspected that `MarkerRepair` misses the only target with the last watermark if that starts late, since it asks only running targets. It does, but that target has a newer metadata version too,
so its start is a further accepted loss, which repeats the repair. `OlderMetadataGapTest.waitsForALostObjectWhoseWatermarkOnlyALateTargetHas` keeps that so.

A separate file was rejected by reasoning: nothing would order it before the reuse of a WAL file.

## Two cases without a fix

Both proofs are the reviewer's. I checked them against the key layout, and the fault model now states both cases.

**Objects and marker are lost, and only the bucket is read.** Let bucket A have had the last object and its marker, and lose both. Let bucket B belong to a cluster that crashed before that upload.
The remaining keys and contents are equal: `.offloads/` and the generation markers hold versions and counters that any stream advances, and no position. A tool that reports A must report B, and so each stream
of each crashed cluster. A further marker only moves the argument to the bucket that loses that one too. A versioned bucket would show the deletion, but not a loss of the server's own data.

**A copy behind the bucket's endpoint.** Exchange two equal servers before the first request. Every response is the same, so the brokers act the same, and the other server wins.
The proof needs an exact copy. A copy made with a sync tool has other `LastModified` times, but replication and disk snapshots keep them, so checking those would remove no case from the model.
`AlternatingEndpointTest.keepsAllCountedObjectsInTheBucketOrAllInItsCopy` requires what is possible. The case that required the original to win could never pass, and is deleted.

## Tests

`StreamEndTest` compares the function with a model of one bit for each entry, on 20,000 generated buckets. `StreamEndAgreementTest` takes the bucket of a simulated cluster, runs `verify` and `restore`
on every subset of its later objects at three watermarks, and runs the assessment on ten such buckets, with and without markers.
