# A deployment from the docs alone

A model that had not seen the project deployed it from `docs/`, without reading the source, and then went through the
runbook under load. It read the source only afterwards, to fix what it had found.

## Setup

- `scripts/package` in a fresh clone took 71 s. Nine nodes ran from that archive with TLS, on 127.0.1.2, 127.0.2.2 and
  127.0.3.2 in one network namespace. Each "host" had its own copy of the files. The store was SeaweedFS 4.18.
- A separate Java 17 project had two gateways and a matcher, each with its own certificate and rights. A gateway sent about
  470 orders/s, had a 2 s session timeout, and read its reports by tag. The matcher used a cursor and producer events.
- The 16 cores were shared with builds and tests, at a load average of 20 to 55. Every time below includes that.
- Not tried: systemd did not run, so the units' commands were started by hand, as root and without the sandbox. A lost zone
  was SIGKILL, not a partition or a power cut. The status page and the metrics were fetched with `curl`, not with a
  browser or Prometheus.

## The bad day

| Event | Result |
|---|---|
| SIGKILL of the owner's zone, and its return | `DEGRADED` with three correct problems; healthy within 7 s of the restart. |
| A target drained, emptied and undrained | The drain took 7 s. |
| The store down for 90 s | The status showed the cause. Healthy 18 s after SeaweedFS was started. |
| All certificates renewed, and the authority replaced | No restart of a node or client. |
| Rolling restart of nine nodes | 64 s. A node stopped in 0.3 to 0.7 s. |
| A target and a broker added, a target and a broker removed | As documented. |
| A controller replaced at a new address | Healthy after 4 s. |
| SIGKILL of a gateway | `SESSION_TIMEOUT` reached the matcher after about 2 s. |
| `verify` of 63 objects, and `restore` after all disks were deleted | 6 s and 5 s. The matcher continued from its cursor. |
| Rolling upgrade to a later build, by moving the link | As documented. |
| SIGKILL of all nodes, with zone c staying down | Two `declare-lost`, as the status said. Meanwhile 14,915 writes were rejected, 65 of them after an unknown result. |

Before the last row, no gateway had a rejected or unknown write, or over 250 ms between two acknowledgements.
At the end, the stream had 684,149 records. Each of the 342,065 acknowledged orders was at its offset, once and in
order, with exactly one report. No rejected order was there. The old cluster's gateways had stopped 8 s before its disks were deleted,
so the restore had no tail to lose.

One result is unexplained. The matcher had one `WRITE_TIMEOUT` in its first seconds, while it replayed a backlog of 110,000
orders through a recently restarted broker, with the store down. It resumed from its cursor. Cold JVMs on overloaded cores are
the likely cause; that was not tested.

## Obstacles

| Found | Change |
|---|---|
| The example of `restore` named `/var/lib/orderbus/controller`, but `cluster init` uses `controller-a`. Nothing compared the two, so the new cluster would have started without streams. | `restore` refuses a directory that is no controller's in the cluster file. |
| A broker with a wrong S3 secret was `HEALTHY` unless it owned a stream. | It reports `object_store_failing` until its first check of the bucket succeeds. |
| A new cluster without zone c's target and broker was `HEALTHY: 7 nodes`. | `too_few_zones`. One missing broker of three is still healthy, so the docs say to expect nine nodes. |
| After all nodes restarted without a quorum, the status said `0 streams`, and that streams still commit. | It prints no counts without a leader, and says which streams commit. |
| A typo in `rights.yaml` showed only in the logs, and would have stopped each node at its next start. | `cluster check` reads the files as each node does. |
| A controller at a new address failed HTTPS host verification, and no command could change a certificate's host or role. | `certificate issue --replace`, and a step in the runbook. |
| A stream stayed pinned to a removed broker, and so was never balanced. | `pinned_to_removed_broker`. The pin stays, since a replacement can have the same id. |
| After a wrong `--from`, nothing named the bucket's clusters, whose ids are random. | The error lists them. |
| `--bucket s3://orders` was accepted. An endpoint without a scheme gave a Java exception's name. | Both are refused with the expected form. |
| Socket errors began with `finishConnect(..) failed with error(-111)`. | Only the cause remains. |
| The hint to copy `rights.yaml` was a progress line, which is dropped in a command's first second. Found in the source. | It is ordinary output. |
| The runbook did not link `verify` or `restore`, and gave no commands for adding a node. Restore omitted the clients' certificates. | Added. |
| The trial's matcher called `tryAppendBatch` without a listener, and failed. | The client's page says that it is required, and shows `withListener`. |

The first fix for the wrong secret reported only a *failed* check. On the real cluster, `cluster status --wait` then returned
`HEALTHY` before the first reply from the store. An unfinished check now counts too.

The other mistakes, about 30, gave a message that named the cause, except that a client pointed at an HTTP port reports only
`no handshake`. Files with CRLF and a BOM worked.

## Time of commands

`stream list` with TLS took 3.3 to 3.8 s, with about 4 s of CPU time, and `--version` 1.3 to 1.5 s. With
`-XX:+AutoCreateSharedArchive`, `stream list` took 1.9 to 2.1 s. It was not adopted: the first run took 6.4 s and printed about 170
warnings, and the archive needs a writable directory for each user and release.

## A second trial: adoption obstacles, credentials and snapshots

The user was again a model, with the README, the manual and a list of nine known obstacles. It read no source until the
fixes, but took the signatures of the examples and of `AppendListener` from `javap`. The cluster was that of `local start`,
without TLS, on a shared machine.

| Step | Result |
|---|---|
| `cluster check` of 28 edited files | It refused 23 with the key or file at fault. Three valid files passed, with `2GB`, `2Gi`, `2gib` and `200MS`. Two wrong ones passed; see below. |
| 48 streams | One command. |
| `produce` while two targets were paused | 4,900 unknown writes. The one printed query resolved them, and agreed with `consume`. |
| A bootstrap name whose first two addresses had no broker | Connected. |
| `join` or `get` in a listener, also `join` after `thenApply` | An exception. |
| "Object store down", until `NO_SPACE` | The rolling restart worked as written, and writes resumed. |
| Two matchers, through over 30 s of `NO_SPACE` and 12 s without a quorum | No takeover. |
| 140,000 records of 20 bytes in 10 s | 9.0 MB of WAL in 1,918 writes. The sizing formula's bound is over 11.2 MB. |
| A wrong key in `AWS_SHARED_CREDENTIALS_FILE`, then corrected | Healthy without a restart. |
| Snapshots of 0 B, 6 B and 500 MB; the last with SIGKILL of a broker during the store and the load | Identical files. |
| A store that `produce` or another store fenced | Exit code 3, and no commit. |
| SIGKILL and restart of the example matcher under load, with a snapshot at offset 2,000,856 | 1,000,000 orders, each count of reports as expected, and no duplicate. |

| Found | Change |
|---|---|
| `cluster check` passed `localhost:P` beside `127.0.0.1:P`. | Refused. |
| It passed `wal_size: 900TB`. | None: it cannot see the hosts' disks. The manual says so. |
| `CompletableFuture.allOf(future).join()` in a listener still blocks the client's thread, and `close` throws after 10 s. | None: the JDK creates that future. The manual names the case. |
| The local S3 server answers a session token with status 501. With a copy that ignores unknown headers, offload, a snapshot and `verify` worked with a token. | The manual says so. The server stays strict, so that it still shows unsupported headers. |
| `endpoint: 127.0.0.1:PORT` in a file gives `Illegal character in scheme name`, with the key and line. | None. |
| No test needed the bucket check that follows a snapshot's manifest. | `manifestInAnotherBucketDoesNotCommit`, which fails without it. |

Not tried: roles, web identity, SSE-KMS, rights on snapshots, and a stream of 100 million records.
