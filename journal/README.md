# Journal

Each entry records one design decision: the problem, the options with their numbers, wrong guesses, and the choice. An entry describes the code
of its time, and [the manual](../README.md#documentation) that of today. Every author, reviewer and trial user in these entries was a language model.

## Log and replication

- [The protocol model](protocol-model.md)
- [Segment headers, takeover and roll](segment-header-and-roll.md)
- [Zone-local commit](zone-local-commit.md)
- [Acknowledgements come from the log](acknowledgements-from-the-log.md)
- [Evicting producer rows](producer-eviction.md)
- [Cluster time](cluster-time.md)
- [A broker that has missed the end of a stream](stale-brokers.md)
- [Review of the tests that the fixes changed](changed-tests-review.md)
- [What the fixes cost on the append path](cost-of-fixes.md)

## Storage targets

- [The WAL](wal.md)
- [Spill](spill.md)
- [Reads of trimmed entries](trimmed-reads.md)
- [Catch-up reads](catch-up-reads.md)
- [Finding bad copies, and records with no copy](scrub-and-gaps.md)
- [Repair of a segment with one copy](single-copy-repair.md)
- [Directories that are not what was recorded](directory-identity.md)

## Object store

- [Object layout and cold reads](object-layout.md)
- [Seeking by time](seek-by-time.md)
- [Retention without a wall clock](retention.md)
- [Restore and verify](restore.md)
- [Snapshots of applications](snapshots.md)
- [The bucket's identity](bucket-identity.md)
- [Unreadable history](unreadable-history.md)
- [The state of the object store](object-store-state.md)
- [One fault must not take the space of all streams](upload-handover.md)
- [Object Lock, versioning, tiers and late uploads](s3-bucket-features.md)
- [AWS credentials and SSE-KMS](aws-credentials.md)
- [Compression of objects](compression.md)

## Controllers and failure detection

- [Consensus in the controller](controller-consensus.md)
- [A zone loss during a controller's restart](clean-stop.md)
- [Failure detection and assignment](ownership.md)
- [Placement by load](placement.md)
- [Placement by host](host-placement.md)
- [Timeouts on starved machines](adaptive-timeouts.md)
- [Peer health](peer-health.md)
- [The cluster's zones](zones.md)
- [Two clusters with one `cluster_id`](cluster-incarnation.md)
- [Operators' commands that race](deletion-fence.md)

## Client and commands

- [Client](client.md)
- [Overload](overload.md)
- [Credits: a first design, which is not in the product](credits.md)
- [Final outcomes can follow later results](late-outcomes.md)
- [Producer events and session timeouts](producer-events.md)
- [Filtering by tag](tag-filter.md)
- [Record formats and exit codes](record-formats-and-exit-codes.md)
- [The demo and the example matcher](demo.md)

## Operations and security

- [Operating a cluster](operations.md)
- [Observability](observability.md)
- [What healthy means](progress-checks.md)
- [Security](security.md)
- [Revocation that takes effect](revocation.md)
- [Packaging and the format references](packaging.md)

## Speed

- [Transport: one Netty thread, one read and one write per connection per iteration](transport.md)
- [Wire codec: Java records with a derived encoding](wire-codec.md)
- [Where the latency goes](latency.md)
- [Episodes in the hot stream's tail](latency-episodes.md)
- [Trade-offs of the append path](trade-offs.md)
- [Pacing the event loops](loop-pacing.md)
- [Where venue peak's tail comes from](hop-trace.md)
- [A second thread for a broker's sockets](socket-thread.md)
- [A reader's window](reader-window.md)
- [Background threads and the tail](background-threads.md)
- [The warm-up](warm-up.md)
- [The time of a failover](failover-time.md)
- [Stalls after a failover or a heal](failover-stalls.md)
- [A zone's heal on links of 400 Mbit/s](heal-on-limited-links.md)
- [The CPU time of uploads](upload-cost.md)
- [The CPU time of an idle controller](controller-idle-cost.md)
- [One scheduler for background work](background-scheduler.md)
- [2,000 streams](many-streams.md)
- [Control traffic](control-traffic.md)

## Measurements

- [The rig's environment](rig-environment.md)
- [A rig that measures the product](rig-overhead.md)
- [Peers on the rig, and the floor](peers.md)
- [The baseline](baseline.md)
- [Every run of the comparison](comparison.md)
- [Performance of 0.1.0](performance-of-0.1.0.md)
- [Separate machines](separate-machines.md)
- [Figures of single components](component-figures.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Failure scenarios as simulation tests](failure-scenarios.md)
- [Operator mistakes and the status in the random simulation](simulated-operator-mistakes.md)
- [Fault tests on real processes](real-process-faults.md)
- [The history, its checker and the load generator](history-checker.md)
- [The independent check](independent-check.md)

## Reviews and trials by models

- [Review of changed fault tests](test-changes-review.md)
- [Review of the features since cb7a11d](feature-review.md)
- [Design audit](design-audit.md)
- [Audit of the assumptions about libraries and services](assumptions-audit.md)
- [A deployment from the docs alone](deployment-trial.md)
- [The known faults of 0.1.0, and their tests](known-faults.md)
- [Obstacles for a new user](new-user-obstacles.md)
- [Suspected bugs of readers and snapshots that break no promise](reader-and-snapshot-leads.md)

## Bugs

Each entry records one bug: its symptom, cause, fix and test. [Known issues](../README.md#known-issues) lists what is open.

### Producers and sessions

- [An attach above the last sequence suppressed acknowledgements](bug-attach-ahead-suppresses-acks.md)
- [A listener that blocks hangs its client (open)](bug-blocked-listener-hangs-client.md)
- [A cancelled open fenced the next producer](bug-cancelled-open-fences.md)
- [A close left a new epoch open](bug-close-leaves-epoch-open.md)
- [The next writes of evicted producers were rejected](bug-evicted-writes-rejected.md)
- [An append that threw hung all producers](bug-failed-append-blocks-client.md)
- [A large batch in transit was sent again](bug-large-batch-sent-again.md)
- [A cold acknowledgement stalled its producer for the whole write timeout](bug-long-write-timeout-stall.md)
- [Rejected writes stopped the session timers](bug-no-space-stops-session-timeouts.md)
- [A null argument stopped the whole client](bug-null-options-stop-client.md)
- [Overload ended live sessions](bug-overload-drops-heartbeats.md)
- [Overload fails accepted writes (partly open)](bug-overload-fails-accepted-writes.md)
- [An overload limit outlasted any idle time](bug-overload-limit-outlives-overload.md)
- [Queues exhausted direct memory, and the client stopped](bug-producers-exhaust-direct-memory.md)
- [A queue took twice its size in memory](bug-queue-memory-doubles.md)
- [A write was denied after its right had returned](bug-restored-right-still-denied.md)
- [A burst was refused at 8 MiB of a 64 MiB queue](bug-ring-refuses-burst.md)
- [A session timer counted a whole tick](bug-session-timer-counts-whole-tick.md)
- [A session timer ran before its open had committed](bug-session-timer-precedes-open.md)
- [A short pause counted as overload](bug-short-pause-starts-overload.md)
- [A client with many streams never left a stalled broker in time](bug-stall-timeout-exceeds-write-timeout.md)
- [A write that raced its stream's end got no result](bug-stream-end-drops-result.md)
- [Unknown stream ids froze a broker](bug-unknown-stream-ids.md)
- [An unreachable owner ended live sessions](bug-unreachable-owner-ends-sessions.md)
- [A write id answered for another write](bug-write-id-reused.md)
- [An async append waited for two write timeouts](bug-async-append-waits-twice.md)
- [Eviction ended a busy producer's epoch before idle ones](bug-busy-producer-evicted.md)
- [A client kept its connection to the wrong broker](bug-client-keeps-wrong-broker.md)
- [Thousands of producers recovered slowly](bug-many-producers-recover-slowly.md)
- [An evicted producer's state was reported as expired after its page had moved](bug-moved-page-reported-expired.md)
- [A producer with eight unresolved epochs stopped](bug-ninth-epoch-stops-producer.md)
- [A burst of opens blocked the client's thread](bug-open-burst-blocks-client.md)
- [A partly cold replay of acknowledgements stalled its producer](bug-partly-cold-replay.md)
- [A follower that dropped every batch kept its producers](bug-throttling-follower-keeps-producers.md)
- [Each new epoch returned to a throttled follower](bug-new-epoch-returns-to-throttled-broker.md)
- [A producer below its share was refused](bug-small-producer-refused.md)
- [A follower's test of the owner displaced its forwarded appends](bug-peer-test-displaces-appends.md)
- [More active producers than rows evict each other](bug-active-producers-evicted.md)

### Readers

- [Acknowledgements waited behind the same client's readers](bug-catch-up-readers-delay-acks.md)
- [Cold readers stopped their broker's offload](bug-cold-readers-stop-offload.md)
- [Subscriptions behind the cache exhausted a broker's memory](bug-cold-subscriptions-memory.md)
- [`isEpochOfProducer` expired for a retained record](bug-epoch-check-expires.md)
- [A reader silently skipped the expired events at `start_offset`](bug-expired-events-skipped.md)
- [A lagging follower kept its readers](bug-lagging-follower-reports-caught-up.md)
- [Reader 4,097 broke all connections of its client](bug-reader-limit-stops-client.md)
- [A reader returned to a broker that could not fetch](bug-reader-returns-to-stuck-broker.md)
- [A reader stayed on a broker's slow link](bug-slow-broker-link-keeps-readers.md)
- [A reader that waited for its first record had no lag](bug-stuck-cold-reader-has-no-lag.md)
- [A `Subscribe` with a wrong index was reported as lost history](bug-subscribe-index-false-unreadable.md)
- [A reader from a time skipped all records after a reset of the timestamps](bug-time-reader-skips-records.md)
- [One broker with old rights ended a healthy reader](bug-one-denial-ends-reader.md)
- [During a DNS outage, a connected client could open no reader](bug-dns-outage-stops-new-reader.md)
- [One broker with old rights kept a producer recovering](bug-one-denial-stops-reopen.md)
- [A reset during the TLS handshake was reported as a denial](bug-handshake-reset-reported-as-denial.md)
- [One broker's denial ended a reader after a reconnect](bug-reconnect-after-one-denial.md)
- [Many readers starved offload on the targets](bug-readers-starve-offload-reads.md)

### Storage targets

- [A dead file system counted as a copy](bug-dead-file-system-counts-as-copy.md)
- [A hung spill volume stopped offload](bug-hung-spill-volume-stops-offload.md)
- [Idle streams pinned WAL files](bug-idle-streams-pin-wal-files.md)
- [Intact data of an unknown format was discarded as corrupt](bug-intact-data-discarded.md)
- [The copies of a lost target were not reported](bug-lost-target-not-reported.md)
- [A repair's copy filled two targets](bug-repair-copy-fills-targets.md)
- [Repaired corruption blocked a later restart](bug-repaired-corruption-blocks-restart.md)
- [`replica_damaged` never ended for a corrupt copy](bug-replica-damaged-never-ends.md)
- [A single copy waited for the periodic audit](bug-single-copy-waits-for-audit.md)
- [A takeover on full targets waits for an operator](bug-takeover-on-full-targets.md)
- [An unreadable sector prevented a start](bug-unreadable-sector-prevents-start.md)
- [An unreadable tail makes a takeover wait](bug-unreadable-tail-loops-takeover.md)
- [A full write queue was reported as a full disk](bug-write-queue-reports-no-space.md)
- [Missing files were reported late](bug-missing-files-not-reported.md)
- [An oversized WAL filled the disk](bug-oversized-wal-fills-disk.md)
- [The scrub stored a read error as corruption](bug-scrub-stores-read-error.md)
- [A slow spill was reported as a lack of space](bug-slow-spill-reports-no-space.md)
- [A test of two corrupt targets spared small WAL files](bug-small-wal-files-spared.md)
- [The spill index exhausted the heap](bug-spill-index-exhausts-heap.md)
- [A stream counted as available without space](bug-stream-available-without-space.md)
- [A target lost space or its reserve](bug-target-loses-space.md)
- [A merge put the only copies on two wrong directories](bug-merge-onto-wrong-directories.md)
- [A stream that changed its owner often was never repaired](bug-moving-stream-never-audited.md)
- [A read error at a start advised emptying the directory](bug-read-error-advises-emptying.md)
- [The status did not name the target whose unreadable block delayed a takeover](bug-unreadable-takeover-status.md)
- [`accept-loss` blocked a stream whose last object was lost](bug-accept-loss-discards-checkpoint.md)
- [A roll discarded a repair's copy, which then waited for the next audit](bug-roll-discards-repair.md)
- [Scans of the spill index paused the targets](bug-spill-index-scans-pause-targets.md)
- [`accept-loss` did not repeat a misrouted copy of the checkpoint](bug-assessment-skips-checkpoint-confirmation.md)
- [An owner was replaced while its assessment of a loss could not read an entry](bug-assessment-unreadable-entry-replaces-owner.md)

### The object store, snapshots and restore

- [`accept-loss` waited for a refused deletion](bug-accept-loss-waits-for-deletion.md)
- [`accept-loss` waited for an archived object](bug-accept-loss-waits-for-old-object.md)
- [An adoption never expired](bug-adoption-never-expires.md)
- [An endpoint that alternates between the bucket and a copy split the objects](bug-alternating-copy.md)
- [Watermarks passed objects in a second server](bug-alternating-servers.md)
- [A snapshot store that committed was reported as refused](bug-committed-snapshot-reported-refused.md)
- [An empty object was reported as an outage](bug-empty-object-reported-as-outage.md)
- [An expiry rule deleted a restored snapshot and the records that it held](bug-expiry-rule-deletes-restored-snapshot.md)
- [A read from a time after an idle stream's last record failed with `EXPIRED`](bug-idle-stream-expires-time-reader.md)
- [An expiry rule deleted an idle stream's state](bug-idle-stream-expires.md)
- [One damaged stream blocked a restore](bug-restore-blocked-by-one-stream.md)
- [`restore` accepted a claimed `cluster_id`](bug-restore-claimed-cluster-id.md)
- [A restore drill reported expired objects as gaps](bug-restore-drill-false-gaps.md)
- [`restore` took refused and deleted snapshots](bug-restore-takes-refused-snapshot.md)
- [A restore ignored the origins of an unreadable descriptor](bug-restore-without-descriptor.md)
- [A load of a restored snapshot expired at its replacement](bug-restored-snapshot-expires-early.md)
- [A second election gave an empty server the claim, and watermarks passed its objects](bug-second-election-splits-objects.md)
- [An empty second server made intact records unreadable](bug-second-server-false-unreadable.md)
- [A short listing page was reported as missing objects](bug-short-page-false-unreadable.md)
- [Short listing pages stopped the watermark](bug-short-page-stops-offload.md)
- [A commit with a wrong checksum replaced a good snapshot](bug-snapshot-checksum-unverified.md)
- [An expiry rule deleted a snapshot](bug-snapshot-expires.md)
- [A load from a wrong bucket reported an intact snapshot as unreadable](bug-snapshot-load-from-wrong-bucket.md)
- [A snapshot transfer stayed with its zone's stuck brokers](bug-snapshot-never-leaves-zone.md)
- [A snapshot transfer timed out behind its own window](bug-snapshot-slow-link.md)
- [A sole broker claimed a wrong bucket](bug-sole-broker-claims-bucket.md)
- [A deletion waited for the first broker](bug-tombstone-waits-for-broker.md)
- [Refused deletions blocked later tombstones](bug-tombstone-waits-for-sweeps.md)
- [A truncated response was reported as a corrupt object](bug-truncated-body-reported-as-corrupt.md)
- [`verify` reported a pending upload as a gap](bug-verify-pending-upload.md)
- [A corrupt deletion marker revived a snapshot](bug-corrupt-deletion-marker.md)
- [A failing credential source yielded another identity](bug-credential-source-falls-through.md)
- [A delayed commit gave a producer a snapshot after its deletion](bug-delayed-commit-follows-deletion.md)
- [A bucket without any marker needs `adopt-bucket`](bug-expired-markers-stop-offload.md)
- [Streams that could not upload stopped the offload of others](bug-failing-streams-hold-upload-buffers.md)
- [A restart ended `history_unreadable` while the object was still corrupt](bug-findings-forgotten-at-restart.md)
- [A server that ignores SSE-KMS kept records unencrypted](bug-ignored-sse-kms-stores-records.md)
- [A failing copy of a marker was not reported](bug-marker-copy-not-reported.md)
- [The offload lag started at zero after a restart](bug-offload-lag-resets.md)
- [A proxy's status 200 passed as a deletion or a copy](bug-proxy-confirms-deletion.md)
- [Reads waited for a failed object store while targets had the records](bug-reads-wait-for-failed-object-store.md)
- [One refused copy stopped all renewals, unreported](bug-renewal-blocked-by-one-object.md)
- [A restore under an earlier origin's id wrote under the old prefix](bug-restore-reuses-origin-id.md)
- [A repeated commit confirmed a snapshot that no target had recorded](bug-snapshot-confirmed-before-recorded.md)
- [An upload over http could be altered](bug-unsigned-upload-over-http.md)
- [`history_unreadable` named expired records after `accept-older-metadata`](bug-expired-history-reported-after-rollback.md)
- [Leftover marker copies made an intact object unreadable](bug-leftover-marker-copies.md)
- [A refused deletion of a finding's marker was reported as a failure to offload](bug-refused-marker-deletion.md)
- [A refused `snapshot store` fenced the running producer](bug-refused-snapshot-store-fences.md)
- [A renewal trusted any server behind the endpoint](bug-renewal-trusts-other-server.md)
- [Uploads that the store refused for some streams moved all streams of a broker every 10 s](bug-refused-uploads-move-streams.md)
- [A snapshot's commit waited for the periodic checkpoint](bug-snapshot-waits-for-periodic-checkpoint.md)
- [`verify` took a leftover copy of a marker for a corrupt manifest](bug-marker-copy-read-as-manifest.md)
- [Assessments of a loss held all upload buffers while their uploads failed](bug-assessment-holds-upload-buffers.md)
- [Delete markers ended listings on a versioned bucket of SeaweedFS](bug-delete-markers-end-listing.md)
- [Deleted votes delayed a new cluster's offload by 15 s](bug-deleted-votes-delay-offload.md)
- [A snapshot of over 999 parts could not commit on a versioned bucket of SeaweedFS](bug-large-snapshot-on-versioned-bucket.md)
- [After `accept-older-metadata`, brokers refused their own bucket](bug-older-metadata-refuses-bucket.md)
- [An expiry rule deleted a new snapshot's records after a first retention limit](bug-first-limit-delays-renewal.md)
- [A refused watermark marker of one stream moved its broker's other streams](bug-refused-marker-moves-streams.md)
- [On SeaweedFS, the copy of a missing marker did not fail as missing](bug-seaweed-copy-of-missing-marker.md)
- [A stream that had lost all objects after its last origin got no new generation](bug-lost-tail-after-origin.md)
- [A restored stream without its continuation stays unavailable, and `verify` calls it intact](bug-restored-stream-without-continuation.md)

### Controllers, metadata and failover

- [Rolls without offload grew the metadata past one frame](bug-chains-outgrow-frame.md)
- [Abandoned cold queries blocked all outcome queries](bug-cold-queries-block-hot.md)
- [The documents contradicted each other](bug-contradictory-documents.md)
- [A creation that timed out revived a deleted stream](bug-delayed-creation-revives-stream.md)
- [A deposed idle owner kept its clients](bug-deposed-owner-keeps-clients.md)
- [`drain` and `declare-lost` undid each other](bug-drain-and-loss-undo-each-other.md)
- [A second process spoke for a controller](bug-duplicate-controller.md)
- [A broker with a target's id replaced that target](bug-duplicate-replaces-target.md)
- [Controllers on old directories forked the nodes' metadata](bug-forked-metadata.md)
- [One recorded gap made the controllers commit without end](bug-gap-proposal-loop.md)
- [Heartbeats stayed on a stalled path](bug-heartbeats-use-stalled-path.md)
- [One start of 0.1.0 truncated all three controller logs](bug-log-truncated-by-earlier-release.md)
- [A new leader forgot the pause of balancing](bug-new-leader-balances-at-once.md)
- [`accept-older-metadata` reused stream ids and entry indexes](bug-older-metadata-reuses-ids.md)
- [`HEALTHY` with one usable broker](bug-one-active-broker-healthy.md)
- [A reply counted for whichever target had the address](bug-reused-address.md)
- [A stream returned to a throttled zone](bug-stream-returns-to-throttled-zone.md)
- [A takeover waited for a throttled target](bug-takeover-waits-for-throttled-target.md)
- [Targets forgot the metadata version that they had seen](bug-target-forgets-metadata-version.md)
- [A throttled controller stayed the leader](bug-throttled-leader-delays-commits.md)
- [A throttled owner looked busy](bug-throttled-owner-looks-busy.md)
- [Transfers that made progress were aborted](bug-transfer-timeouts-waste-link.md)
- [A command that timed out overrode a later, confirmed one](bug-unchanged-command-not-ordered.md)
- [An unreachable owner kept its streams](bug-unreachable-owner-keeps-streams.md)
- [The last target's warm-up prolonged a total outage](bug-warm-up-prolongs-outage.md)
- [`node drain` of a lost target never ended](bug-drain-of-lost-target.md)
- [A duplicate process witnessed a controller's clean stop](bug-duplicate-is-zone-witness.md)
- [A target stayed down after its duplicate had ended](bug-duplicate-keeps-target-down.md)
- [An owner whose link carried a part of the load kept its streams](bug-half-throttled-owner-keeps-streams.md)
- [`accept-older-metadata` lost records whose segment was merged after the backup](bug-older-metadata-loses-merged-segment.md)
- [A proposed roll to two members stalled when one of them failed](bug-proposed-pair-stalls.md)
- [A broker that never registered is not reported](bug-unregistered-broker-not-reported.md)
- [One unreadable copy stalled `accept-loss`](bug-accept-loss-repeats-failed-read.md)
- [An applied command was reported as refused](bug-applied-command-reported-refused.md)
- [A target failed at every start with "two extents contain index"](bug-duplicate-extents-at-start.md)
- [A segment that was indexed late reported a lost tail as intact](bug-late-segment-reported-intact.md)
- [Severe CPU starvation changes the owner](bug-starved-brokers-change-owner.md)
- [`stream list` showed `open` for a stream without a running owner](bug-stopped-owner-listed-as-open.md)
- [On a slow store with timeouts, watermarks advanced less often than in 68925da](bug-slow-store-confirmation.md)
- [A new client stayed with a cut-off broker behind its only bootstrap name](bug-bootstrap-name-keeps-cut-off-broker.md)
- [Older directories undid a command that was confirmed while targets were down](bug-command-confirmed-without-down-targets.md)
- [Full send queues hid a throttled owner](bug-full-send-queue-hides-congestion.md)
- [`accept-older-metadata` discarded offloaded records after a missing object](bug-older-metadata-truncates-at-gap.md)
- [After a pause, `consume --idle-timeout` called a busy stream idle](bug-paused-consume-reports-idle.md)
- [A leader that committed nothing reported every stream as available](bug-stalled-leader-reports-available.md)
- [A throttled owner was replaced late, and requests still waited for it](bug-throttled-owner-replaced-late.md)
- [A name whose first address led to the wrong process was never left](bug-name-keeps-wrong-peer.md)
- [A stopped example matcher fenced its successor](bug-stopped-matcher-takes-over.md)
- [The status did not say that a takeover lacked space](bug-takeover-hides-lack-of-space.md)
- [A takeover waited for the reads of a wrong disk](bug-takeover-waits-for-wrong-disk.md)
- [Temporary keys break readers of the documented layout](bug-temporary-keys-in-stream-prefix.md)
- [A descriptor, tombstone or manifest reached only another server](bug-unconfirmed-descriptors.md)
- [`verify` and `restore` stopped at a listing that was falsely complete](bug-falsely-complete-listing.md)
- [The status said "no write commits" and `UNAVAILABLE` while writes committed](bug-status-targets-cut-from-controllers.md)
- [The test of another broker's path displaced the load of an overload](bug-path-test-displaces-load.md)
- [Addresses that a bootstrap name gained later were never tried](bug-later-dns-addresses-not-tried.md)
- [`accept-older-metadata` used the offsets of a lost last object again](bug-older-metadata-reuses-lost-tail.md)
- [A throttled owner kept its streams if the zones were over 35 ms apart](bug-path-test-fails-on-long-round-trip.md)
- [A repair dropped the entries that had joined its segment](bug-replacement-drops-extended-segment.md)
- [The handover from a zone with a throttled downlink took up to 12 s](bug-slow-handover-from-throttled-downlink.md)
- [Writes stalled long after a power loss of all servers](bug-slow-restart-of-all-servers.md)
- [A target with a large spill index starts slowly](bug-slow-start-with-large-index.md)
- [Targets kept the reserve of sessions that had ended](bug-stale-session-reserve.md)
- [Takeovers never completed behind a long queue of reads](bug-takeover-reads-never-complete.md)
- [Tests that depend on real time](bug-tests-depend-on-real-time.md)
- [A busy stream hides that its broker cannot upload another one](bug-busy-stream-hides-refusal.md)
- [A client kept dialing a name's former addresses](bug-former-dns-addresses-dialed.md)
- [`accept-older-metadata` discarded all records after an origin whose first object was lost](bug-older-metadata-skips-assessment.md)
- [Outdated path tests delay the handover from a throttled owner (open)](bug-failed-path-tests-delay-handover.md)
- [Latency spikes delay the return to three zones (open)](bug-latency-spikes-delay-rolls.md)
- [Targets that fill repeatedly move streams (open)](bug-refilling-targets-move-streams.md)
- [A certificate that every broker refused was reported as an outage](bug-refused-certificate-reported-as-outage.md)
- [One read of a slow disk exceeded the broker's timeout](bug-slow-read-exceeds-timeout.md)

### Commands, configuration and examples

- [`produce` committed a file of the JDK](bug-closed-standard-input.md)
- [A retention past the limit broke `stream list`](bug-command-limits.md)
- [`consume` ignored its timeouts during a stuck cold read](bug-consume-timeouts-cold-read.md)
- [`node drain` reported a target as drained that still had records](bug-drain-reports-drained.md)
- [An evicted example matcher stayed active, and matched nothing](bug-evicted-matcher-stays-active.md)
- [The example gateway dropped a report if its handler threw](bug-gateway-drops-report.md)
- [An interrupted `snapshot store` stopped all matching](bug-interrupted-store-stops-matchers.md)
- [`produce` dropped any JSON object with `event_id`](bug-json-event-id-dropped.md)
- [The resume recipe duplicated records of JSON input](bug-json-resume-duplicates.md)
- [A copy in the line format changed records](bug-line-copy-changes-records.md)
- [A moved local cluster refused its bucket](bug-local-port-move.md)
- [`local stop` stopped nothing after a clock step](bug-local-stop-after-clock-step.md)
- [The example matcher decoded its snapshot on the client's thread](bug-matcher-decodes-on-event-loop.md)
- [`outcome --count` called a range committed that starts before its epoch](bug-outcome-range-before-epoch.md)
- [Commands exited with 0 when their output was lost](bug-output-error-ignored.md)
- [`produce` withheld a failure until its next input](bug-produce-failure-waits-for-input.md)
- [A typing error printed the object store's secret](bug-secret-in-configuration-error.md)
- [A certificate that cannot work was checked and reloaded](bug-unusable-certificate.md)
- [One failed reload ended all later reloads of the rights](bug-failed-reload-ends-reloads.md)
- [The example gateway called itself connected while it withheld reports](bug-gateway-connected-during-epoch-check.md)
- [Hung name lookups blocked all other lookups](bug-hung-lookup-blocks-others.md)
- [`certificate issue` could make `rights.yaml` invalid](bug-issue-invalidates-rights.md)
- [`rotate-ca remove` succeeded without a rotation](bug-remove-without-rotation.md)
- [No test found a lost write in a roll, or a buffer leak](bug-tests-miss-rolls-and-leaks.md)
- [Two faults of the socket thread](bug-socket-thread-pause.md)
- [A replaced AWS credentials file was not reloaded](bug-credentials-file-not-reloaded.md)
