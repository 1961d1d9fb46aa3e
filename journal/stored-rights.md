# Rights in one place

## Problem

In the user trial, a gateway was removed from `rights.yaml` on two of three hosts. It moved to the third and kept trading. After `certificate issue --replace`, the old key still read the stream.
No log named the client that had created or moved a stream. [The earlier decision](revocation.md) had rejected replicated rights because a change would need the quorum. That cost is now accepted:
the status could report differing files, but nothing could end the difference.

Only the chosen options were built. The others were rejected on paper.

## Where the rights are

| Option | Verdict |
|---|---|
| A command that writes each node's file | A node that is down returns with the old one, and a container's file is read-only. |
| An object in the bucket | Rights would depend on the store's availability, and a standby has another bucket. |
| One metadata record for each client, like quotas | Applying a file would not be atomic, and two clusters need a tombstone for each name. |
| **One table in the metadata** | It reaches all nodes with the updates that they get anyway. A change sends the whole table, which is limited to 1 MiB. |

The file could not be deleted. A new cluster needs a first administrator, and a cluster at level 4 may store nothing new, but must be able to revoke. Importing the file at the finalization was rejected:
the nodes' files can differ, and an operator who keeps editing them would revoke nothing without having asked for that. So the first `rights apply` is the switch.

## Every change is a merge

The first design was a compare-and-set, which the standby would copy. But a standby must take a revocation while its primary is lost, and after a promotion both clusters can have changes that the other lacks.
So the grants are a last-writer-wins register, and the revocations a set that only grows. Retries, delayed copies, the standby, a switchover and a failback then need no case of their own.
The price is that two operators can overwrite each other, as with the file, and that a revocation cannot be undone.

At first the time of a change came from the operator's machine. A reviewing model showed two effects in the simulation. With that clock an hour off, an old primary that returned undid a removal at the promoted cluster.
And a stolen administrator's key could store the latest allowed time, after which no `rights apply` worked again. The time is now the cluster's, and a broker refuses a later one.

A revocation names a serial number. A cutoff on the certificate's start time would also cover the certificates that nobody has recorded, but its meaning would depend on the issuer's clock.
So the operator's directory now keeps each certificate that it replaces.

## A node that returns

| Case | First idea | Why it was not enough |
|---|---|---|
| A broker restarts | Wait for the first metadata | A controller that is cut off publishes its old state. The broker now needs a linearizable read. Without a quorum, another broker's answer suffices, or a restart in that state would cost a broker. |
| A broker is cut off from the controllers only | Name it as down | It still forwards appends. The command now asks it through the other brokers, and it fetches the table from them. A periodic exchange would do the same, at a cost while nothing changes. |
| A broker returns from isolation | Ask each peer for the table before the first `Follow` | Commands are forwarded as soon as the link is connected. With 50 ms of delay, the simulation saw a removed gateway's `CloseProducer` forwarded. The link now carries nothing of a client until the answer. That adds one field read to a forwarded batch, and a round trip that `Follow` takes anyway. |

`cluster status`, the HTTP port and `declare-lost` use the best rights that a new process has, even its file. Otherwise nobody could repair a cluster without a quorum.

## Confirmation

Each node already reports digests of its rights, so the report gained the table's version. The Kafka endpoints are ordinary clients, which no node can list. A registry would need its own failure detection, so they hold a lease of 2 s,
and every change waits for that.

At first any broker renewed the lease from its own copy. A tester cut the endpoint's nearest broker from the other servers: the endpoint renewed there, moved its producers to a healthy broker, and a revoked
client kept appending until the heal. A broker now renews only after a linearizable read. Without a quorum, answers of most brokers suffice, since the endpoint would otherwise stop while the streams still commit.

Closing each new connection of a revoked certificate at once would make a client redial every 10 ms, and see timeouts instead of the cause. So the broker denies its requests, which clients of all releases understand, and closes it after 2 s.

## Lockout

Requiring some client with `administer: ["*"]` does not prove that anybody has its key. The broker instead refuses a change after which its own caller could not repeat it. A broker's key remains the way back.

## Real processes

A primary and a standby ran from the archive with TLS, on a busy machine. A producer of 0.4.0 was appending when one broker and one controller were killed, and a second broker was paused.
`rights revoke --standby` named those three, and 15 nodes confirmed it. After they returned, the stream had no further record, and the producer had exited with 8. The certificate was still refused after a promotion,
and a renewed one worked. A broker's key could change the rights. The change to the append path, one field read for a forwarded batch, was not timed.

## Not done

A node's certificate still needs a new authority. The revocations are not in the bucket, since a restored cluster has another `cluster_id`, and so accepts no old certificate.
