# Snapshots of applications

**Problem.** A restarted matcher replayed its whole stream, at an estimated 10 to 14 minutes for each hour of peak, and its stream could have no retention.
Clients have no credentials for the bucket.

## The commit point

These options were compared by reasoning. Only the last was built.

| Option | For | Against |
|---|---|---|
| A log entry, kept in the producer's row | Fencing and restore need no new code. | New formats of the row, the checkpoint and the evicted pages. Retention is decided by the controllers, which do not read the log. Garbage collection would have to read evicted rows. |
| The newest manifest in the bucket | No controller involved. | A lost or expired manifest silently means "no snapshot", and so does a wrong bucket. Nothing stops retention. |
| **An attribute of the stream's metadata** | One linearizable state decides fencing, retention and garbage. No change to the owner or to a stored format. | A store or load needs a controller quorum. The metadata must fit in one frame, so a stream has only 4 names. A restore needs a manifest too. |

A broker first asks the owner for the producer's epoch, which costs a barrier, so a stale owner gives no answer. That check alone is not enough: the broker
can pause after it. So the controllers order a name's uploads by (first epoch of the instance, upload number), and only the last one can commit. The first
epoch identifies the instance, because an instance opens a new epoch after each write timeout, and that must not end an upload of several GiB.

A wrong guess: that a refused commit is final. An earlier attempt can still be running on a paused broker, and commit before the successor begins a snapshot. So after a
refusal, the client aborts the upload and lists the snapshots, and reports that outcome.

## Interactions

| With | Choice | Rejected |
|---|---|---|
| Restore and accepted loss, which reuse offsets above the watermark | A commit waits until the watermark covers the snapshot, for up to one offload interval. | Dropping a snapshot that turns out to be ahead: its predecessor and the records before it may be gone by then. |
| Retention | It stops before the oldest snapshot. | An `EXPIRED` at the restart, when nothing can be done about it. The cost: a client with `append` can delay expiry until an administrator deletes its snapshot. |
| A load during a replacement | A sweep uses metadata that is 2 minutes old. | Leases for readers, which would be state in the controllers. Deleting at once: a load that is slower than the snapshot interval would never finish. |
| The bucket gate, which passes changes for 1 s after a check | A commit lists the parts, stores the manifest, and then needs a new check. | Trusting acknowledged puts. |

## The data path

A part is one request and one object of 1 MiB, so a broker keeps no state of a transfer, and a client can change brokers at any part. The broker spaces its responses by
4 ms, and each grants a window: its limit divided by the connections that transfer. So 48 matchers that restart together share 32 downloads without refusals.
Uploads use the 16 threads of the S3 client that offload never takes.

The [measured](../docs/snapshots.md#speed) 8.5 to 9.0 s for 2 GiB are within 10% of the 8.2 s that this pacing permits. No other part size or interval was measured. A store raised
the ack p99 of a hot stream from 4.8 to 7.0 ms. The local object store syncs each part to the disk of all three WALs, and that cause was not separated from the event loops' share.

Fifteen restarts at 100 to 105 million records took 1.87 to 2.55 s, and replayed 1.0 to 2.3 million records. A replay of the same stream from offset 0 into a bare order book
took 19 to 21 s. That is far below the estimate above, since these records have at most 39 bytes and the object store is local.

## Matchers that took over from each other

While storage was full, the active matcher's write timed out, which ends its epoch. The standby saw no open matcher and took over, and then its own write timed out: 22 takeovers in
34 s were reported. Ignoring `WRITE_TIMEOUT` would be wrong: an instance that dies between the close and the reopen has no session that could time out. So the standby waits one
session timeout for the reopen. `ExampleVenueTest` has both cases.
