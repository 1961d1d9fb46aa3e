# Open bugs and untried leads after 0.5.0

Models wrote the fixes since 030f559d, and other models tested them. [Known issues](../docs/known-issues.md) has each open bug with its test, and each bug's entry has what was tried. This page has the rest.

## Not tried

| Area | Bugs |
|---|---|
| Overload and recovery | A slowdown that all targets share is blamed on each in turn. Rejections after a heal on separate machines. Drains and changes of owner under a CPU quota. Tail readers that lag after an overload. 20,000 streams, 5,001 clients and a total power loss. A crashed controller's slow start. The standby's lag, and the stall of a rolling upgrade. |
| Commands | A lower `failure_timeout` makes nodes flap. Removed brokers are still dialed. |
| Outside assumptions | Uploads with server keys that only listings accept, `HTTPS_PROXY`, and the Kubernetes example's update and second group. The class archive depends on the directory's order, and the package on the umask. |
| Takeovers | One on slow disks discards what it has read when its owner is replaced. |
| The manual | Its contradictions outside the fixed areas. `OrderbusOffloadLagging` fires after 60 s, although a paced stream can wait 85 s. |
| Tests | The 18 expected failures of 0.5.0. `SlowBrokerTest` and `SlowStoreTest` on 20 seeds. 5,000 fresh seeds, and the older planted bugs. |

## Leads

| Where | Suspect |
|---|---|
| The lease on the rights | On starved cores it expires without a fault, and closes connections. No run of 0.5.0 was compared. |
| A rolling upgrade from 0.5.0 | About 440 writes were rejected on a starved machine, probably during a slow `stream move`. |
| Prefetch | The windows of a client's readers have no total bound, and do not count the heap of tiny entries. |
| A standby | A mirror stays on an owner that alone cannot reach the primary. A revoked administrator may change the rights at a new standby before its first merge. |
| An upgrade with a standby | A broker of 0.5.0 can neither refuse its own failback to a finalized primary nor veto a promotion. The standby then copies nothing until it is finalized. |
| Terms | A superseded primary without controllers keeps appending on a broker that the promoted cluster cannot reach. `cluster promote` does not warn of a standby's missing start. |
| `fromStart` | Once, after `skip-expired`, a reader's first record was beyond its `getNextOffset`. It had probably moved to the new start, as [intended](bugs/from-start-fails-as-expired.md), but nobody confirmed that. |
| Snapshots | The window before a commit marker may also exist on a primary whose broker dies. |
| The audit log | It drops lines in a flood of commands. |
| The core, by reading only | A delayed watermark can leave a roll in `PROPOSED`. `SendQueue.addControlFrame` can pass the watermark without a later event. A tail reader's first fetch on a follower with only headers counts as a replay. A target keeps an abandoned roll's segment. A cold outcome query over thousands of epochs is slow. |
| Producers | No heartbeat is sent between an epoch's end and the reopen. Two testers did not reproduce an effect. |
| `PeakFailureTest.commitsEveryAcceptedWriteAtCapacityInOverload` | On one build, a reader was over 100 ms behind. Seeds 1 to 8 passed on the next, with and without that build's changes, so the margin is small. |
| The planted bug `failback-ignores-start` | 200 s of random runs did not find it. |
| `HttpsUploadTest`, `CredentialsChainTest` | Their requests timed out once, at a load average of 200. |

## Checks that held

On 0.5.0, a model recorded 5.75 million writes with TLS under 670 faults, with 0.5 to 8 ms of delay between zones. None was lost, duplicated or reordered.
Two such histories after the fixes, with 863,000 writes on starved cores, showed none either, but both failed: one on stalls, and one also on a stream that a wrong option of the harness made it decode.

These ran once each on b7c8203d, with TLS on an otherwise idle or partitioned machine:

| Run | Result |
|---|---|
| `peak-zone-loss`, at 0.17 cores of steal time | The majority side rejected nothing, and the history passed. The ack p99 was 57 ms, the longest stall 386 ms, and 3 of 16 limits held. |
| `scripts/test-upgrade` from 0.5.0 with `upgrade-small.yaml` | It passed, with its rollback and finalization. The longest stall was 157 ms. |
| `rights/renewed-session-ignores-revocation` | It passed. Three earlier runs on a starved machine were too slow for a result. |
