# Bugs

Each entry records one bug: its symptom, cause, fix and test. [Known issues](../../docs/known-issues.md) lists what is open.

## Producers and sessions

- [An outage rejected writes as `OVERLOADED`](history-outage-reported-as-overload.md)
- [The producer of a hung application opened a new epoch](history-hung-application-reopens.md)
- [The hottest producer's limit started late](hottest-producer-limited-late.md)
- [Ordinary stalls renewed the overload limit forever](stalls-renew-overload-limit.md)
- [An attach above the last sequence suppressed acknowledgements](attach-ahead-suppresses-acks.md)
- [A listener that blocks hangs its client (open)](blocked-listener-hangs-client.md)
- [A follower took a new generation's first epoch for a past one](epoch-reached-too-early.md)
- [A cancelled open fenced the next producer](cancelled-open-fences.md)
- [A close left a new epoch open](close-leaves-epoch-open.md)
- [The next writes of evicted producers were rejected](evicted-writes-rejected.md)
- [An append that threw hung all producers](failed-append-blocks-client.md)
- [A large batch in transit was sent again](large-batch-sent-again.md)
- [A cold acknowledgement stalled its producer for the whole write timeout](long-write-timeout-stall.md)
- [Rejected writes stopped the session timers](no-space-stops-session-timeouts.md)
- [A null argument stopped the whole client](null-options-stop-client.md)
- [Overload ended live sessions](overload-drops-heartbeats.md)
- [Overload fails accepted writes (partly open)](overload-fails-accepted-writes.md)
- [An overload limit outlasted any idle time](overload-limit-outlives-overload.md)
- [Queues exhausted direct memory, and the client stopped](producers-exhaust-direct-memory.md)
- [A queue took twice its size in memory](queue-memory-doubles.md)
- [A write was denied after its right had returned](restored-right-still-denied.md)
- [A burst was refused at 8 MiB of a 64 MiB queue](ring-refuses-burst.md)
- [A session timer counted a whole tick](session-timer-counts-whole-tick.md)
- [A session timer ran before its open had committed](session-timer-precedes-open.md)
- [A short pause counted as overload](short-pause-starts-overload.md)
- [A client with many streams never left a stalled broker in time](stall-timeout-exceeds-write-timeout.md)
- [A write that raced its stream's end got no result](stream-end-drops-result.md)
- [Unknown stream ids froze a broker](unknown-stream-ids.md)
- [An unreachable owner ended live sessions](unreachable-owner-ends-sessions.md)
- [A write id answered for another write](write-id-reused.md)
- [An async append waited for two write timeouts](async-append-waits-twice.md)
- [Eviction ended a busy producer's epoch before idle ones](busy-producer-evicted.md)
- [A client kept its connection to the wrong broker](client-keeps-wrong-broker.md)
- [Thousands of producers recovered slowly](many-producers-recover-slowly.md)
- [An evicted producer's state was reported as expired after its page had moved](moved-page-reported-expired.md)
- [A producer with eight unresolved epochs stopped](ninth-epoch-stops-producer.md)
- [A burst of opens blocked the client's thread](open-burst-blocks-client.md)
- [A partly cold replay of acknowledgements stalled its producer](partly-cold-replay.md)
- [A follower that dropped every batch kept its producers](throttling-follower-keeps-producers.md)
- [Each new epoch returned to a throttled follower](new-epoch-returns-to-throttled-broker.md)
- [A producer below its share was refused](small-producer-refused.md)
- [A follower's test of the owner displaced its forwarded appends](peer-test-displaces-appends.md)
- [More active producers than rows evict each other](active-producers-evicted.md)

## Readers

- [A merging reader used up the reserve for control entries](merge-exhausts-reserve.md)
- [A named reader whose name was lost skipped records](lost-reader-name-skips-records.md)
- [A resumed reader forgot its future start time](named-reader-forgets-start-time.md)
- [`consume` saved a position that did not match its output](end-time-skips-events.md)
- [`consume` saved its position after a failed sync](repeated-sync-saves-position.md)
- [A reader with metadata failed before its readable records](metadata-reader-drops-readable-records.md)
- [A merge omitted a stream after a reset of the timestamps](merge-drops-stream-after-reset.md)
- [A reader from the start failed as expired](from-start-fails-as-expired.md)
- [A change of a named reader took effect twice](reader-change-applies-twice.md)
- [Any reader could move another client's named reader](reader-list-checks-wrong-right.md)
- [A refused open fenced a named reader](refused-open-fences-named-reader.md)
- [Hundreds of readers exhausted a client's memory](consume-many-streams-exhausts-memory.md)
- [A close left most of thousands of epochs open](close-leaves-many-epochs-open.md)
- [A replay with metadata delayed the stream's writes](metadata-replay-delays-acks.md)
- [A reader that resumed at a saved offset skipped records](saved-offset-skips-records.md)
- [Acknowledgements waited behind the same client's readers](catch-up-readers-delay-acks.md)
- [Cold readers stopped their broker's offload](cold-readers-stop-offload.md)
- [Subscriptions behind the cache exhausted a broker's memory](cold-subscriptions-memory.md)
- [`isEpochOfProducer` expired for a retained record](epoch-check-expires.md)
- [A reader silently skipped the expired events at `start_offset`](expired-events-skipped.md)
- [A lagging follower kept its readers](lagging-follower-reports-caught-up.md)
- [Reader 4,097 broke all connections of its client](reader-limit-stops-client.md)
- [A reader returned to a broker that could not fetch](reader-returns-to-stuck-broker.md)
- [A reader stayed on a broker's slow link](slow-broker-link-keeps-readers.md)
- [A reader that waited for its first record had no lag](stuck-cold-reader-has-no-lag.md)
- [A `Subscribe` with a wrong index was reported as lost history](subscribe-index-false-unreadable.md)
- [A reader from a time skipped all records after a reset of the timestamps](time-reader-skips-records.md)
- [One broker with old rights ended a healthy reader](one-denial-ends-reader.md)
- [During a DNS outage, a connected client could open no reader](dns-outage-stops-new-reader.md)
- [One broker with old rights kept a producer recovering](one-denial-stops-reopen.md)
- [A reset during the TLS handshake was reported as a denial](handshake-reset-reported-as-denial.md)
- [One broker's denial ended a reader after a reconnect](reconnect-after-one-denial.md)
- [Many readers starved offload on the targets](readers-starve-offload-reads.md)

## Storage targets

- [A dead file system counted as a copy](dead-file-system-counts-as-copy.md)
- [A hung spill volume stopped offload](hung-spill-volume-stops-offload.md)
- [Idle streams pinned WAL files](idle-streams-pin-wal-files.md)
- [Intact data of an unknown format was discarded as corrupt](intact-data-discarded.md)
- [The copies of a lost target were not reported](lost-target-not-reported.md)
- [A repair's copy filled two targets](repair-copy-fills-targets.md)
- [Repaired corruption blocked a later restart](repaired-corruption-blocks-restart.md)
- [`replica_damaged` never ended for a corrupt copy](replica-damaged-never-ends.md)
- [A single copy waited for the periodic audit](single-copy-waits-for-audit.md)
- [A takeover on full targets waits for an operator](takeover-on-full-targets.md)
- [An unreadable sector prevented a start](unreadable-sector-prevents-start.md)
- [An unreadable tail makes a takeover wait](unreadable-tail-loops-takeover.md)
- [A full write queue was reported as a full disk](write-queue-reports-no-space.md)
- [Missing files were reported late](missing-files-not-reported.md)
- [An oversized WAL filled the disk](oversized-wal-fills-disk.md)
- [The scrub stored a read error as corruption](scrub-stores-read-error.md)
- [A slow spill was reported as a lack of space](slow-spill-reports-no-space.md)
- [A test of two corrupt targets spared small WAL files](small-wal-files-spared.md)
- [The spill index exhausted the heap](spill-index-exhausts-heap.md)
- [A stream counted as available without space](stream-available-without-space.md)
- [A target lost space or its reserve](target-loses-space.md)
- [A merge put the only copies on two wrong directories](merge-onto-wrong-directories.md)
- [A stream that changed its owner often was never repaired](moving-stream-never-audited.md)
- [A read error at a start advised emptying the directory](read-error-advises-emptying.md)
- [The status did not name the target whose unreadable block delayed a takeover](unreadable-takeover-status.md)
- [`accept-loss` blocked a stream whose last object was lost](accept-loss-discards-checkpoint.md)
- [A roll discarded a repair's copy, which then waited for the next audit](roll-discards-repair.md)
- [Scans of the spill index paused the targets](spill-index-scans-pause-targets.md)
- [`accept-loss` did not repeat a misrouted copy of the checkpoint](assessment-skips-checkpoint-confirmation.md)
- [An owner was replaced while its assessment of a loss could not read an entry](assessment-unreadable-entry-replaces-owner.md)

## The object store, snapshots and restore

- [A store's failure did not name the deletion that caused it](snapshot-failure-omits-deletion.md)
- [Slow listings kept expired objects forever](slow-sweep-never-deletes.md)
- [`history_unreadable` named only the later offsets of an object](unreadable-object-read-in-middle.md)
- [`--on-gap truncate` dropped a whole stream after an expiry rule (partly open)](truncation-after-expiry-rule.md)
- [A new copy of the bucket took the last watermark marker (partly open)](new-copy-takes-watermark-marker.md)
- [A proxy disabled the fixes for SeaweedFS](proxy-hides-seaweed.md)
- [One corrupt byte lost all parts of a bundle](corrupt-bundle-loses-intact-parts.md)
- [`verify` and `restore` omitted a stream that only bundles had](restore-omits-bundled-stream.md)
- [Refused bundles left the cluster `HEALTHY`](refused-bundles-not-reported.md)
- [`restore --on-gap keep` omitted a stream because a bundle followed its corrupt object](keep-omits-stream-after-bundle.md)
- [Brokers deleted an archived bundle with the only copy of its records](archived-bundle-deleted.md)
- [`accept-loss` never ended if a pass over the bundles took 30 s](accept-loss-waits-for-bundles.md)
- [Deleted streams kept their turns for offload](deleted-streams-delay-offload.md)
- [A restore from a standby's bucket lost a whole pacing interval](standby-stores-no-bundles.md)
- [A mirror's abandoned restart made a restore omit records](abandoned-restart-misleads-restore.md)
- [A promotion waited for a target that was down](promotion-waits-for-target.md)
- [Objects that a failback had discarded made intact records unreadable](discarded-objects-false-unreadable.md)
- [`accept-loss` waited for a refused deletion](accept-loss-waits-for-deletion.md)
- [`accept-loss` waited for an archived object](accept-loss-waits-for-old-object.md)
- [An adoption never expired](adoption-never-expires.md)
- [An endpoint that alternates between the bucket and a copy split the objects](alternating-copy.md)
- [Watermarks passed objects in a second server](alternating-servers.md)
- [A snapshot store that committed was reported as refused](committed-snapshot-reported-refused.md)
- [An empty object was reported as an outage](empty-object-reported-as-outage.md)
- [An expiry rule deleted a restored snapshot and the records that it held](expiry-rule-deletes-restored-snapshot.md)
- [A read from a time after an idle stream's last record failed with `EXPIRED`](idle-stream-expires-time-reader.md)
- [An expiry rule deleted an idle stream's state](idle-stream-expires.md)
- [One damaged stream blocked a restore](restore-blocked-by-one-stream.md)
- [`restore` accepted a claimed `cluster_id`](restore-claimed-cluster-id.md)
- [A restore drill reported expired objects as gaps](restore-drill-false-gaps.md)
- [`restore` took refused and deleted snapshots](restore-takes-refused-snapshot.md)
- [A restore ignored the origins of an unreadable descriptor](restore-without-descriptor.md)
- [A load of a restored snapshot expired at its replacement](restored-snapshot-expires-early.md)
- [A second election gave an empty server the claim, and watermarks passed its objects](second-election-splits-objects.md)
- [An empty second server made intact records unreadable](second-server-false-unreadable.md)
- [A short listing page was reported as missing objects](short-page-false-unreadable.md)
- [Short listing pages stopped the watermark](short-page-stops-offload.md)
- [A commit with a wrong checksum replaced a good snapshot](snapshot-checksum-unverified.md)
- [An expiry rule deleted a snapshot](snapshot-expires.md)
- [A load from a wrong bucket reported an intact snapshot as unreadable](snapshot-load-from-wrong-bucket.md)
- [A snapshot transfer stayed with its zone's stuck brokers](snapshot-never-leaves-zone.md)
- [A snapshot transfer timed out behind its own window](snapshot-slow-link.md)
- [A sole broker claimed a wrong bucket](sole-broker-claims-bucket.md)
- [A deletion waited for the first broker](tombstone-waits-for-broker.md)
- [Refused deletions blocked later tombstones](tombstone-waits-for-sweeps.md)
- [A truncated response was reported as a corrupt object](truncated-body-reported-as-corrupt.md)
- [`verify` reported a pending upload as a gap](verify-pending-upload.md)
- [A corrupt deletion marker revived a snapshot](corrupt-deletion-marker.md)
- [A failing credential source yielded another identity](credential-source-falls-through.md)
- [A delayed commit gave a producer a snapshot after its deletion](delayed-commit-follows-deletion.md)
- [A bucket without any marker needs `adopt-bucket`](expired-markers-stop-offload.md)
- [Streams that could not upload stopped the offload of others](failing-streams-hold-upload-buffers.md)
- [A restart ended `history_unreadable` while the object was still corrupt](findings-forgotten-at-restart.md)
- [`history_unreadable` omitted offsets that were known to be unreadable](unreadable-range-truncated.md)
- [A server that ignores SSE-KMS kept records unencrypted](ignored-sse-kms-stores-records.md)
- [A failing copy of a marker was not reported](marker-copy-not-reported.md)
- [The offload lag started at zero after a restart](offload-lag-resets.md)
- [A proxy's status 200 passed as a deletion or a copy](proxy-confirms-deletion.md)
- [Reads waited for a failed object store while targets had the records](reads-wait-for-failed-object-store.md)
- [One refused copy stopped all renewals, unreported](renewal-blocked-by-one-object.md)
- [A restore under an earlier origin's id wrote under the old prefix](restore-reuses-origin-id.md)
- [A repeated commit confirmed a snapshot that no target had recorded](snapshot-confirmed-before-recorded.md)
- [An upload over http could be altered](unsigned-upload-over-http.md)
- [`history_unreadable` named expired records after `accept-older-metadata`](expired-history-reported-after-rollback.md)
- [Leftover marker copies made an intact object unreadable](leftover-marker-copies.md)
- [A refused deletion of a finding's marker was reported as a failure to offload](refused-marker-deletion.md)
- [A refused `snapshot store` fenced the running producer](refused-snapshot-store-fences.md)
- [A renewal trusted any server behind the endpoint](renewal-trusts-other-server.md)
- [Uploads that the store refused for some streams moved all streams of a broker every 10 s](refused-uploads-move-streams.md)
- [A snapshot's commit waited for the periodic checkpoint](snapshot-waits-for-periodic-checkpoint.md)
- [`verify` took a leftover copy of a marker for a corrupt manifest](marker-copy-read-as-manifest.md)
- [Assessments of a loss held all upload buffers while their uploads failed](assessment-holds-upload-buffers.md)
- [Old delete markers stopped retention, offload, `verify` and `restore`](delete-markers-stop-offload.md)
- [Delete markers ended listings on a versioned bucket of SeaweedFS](delete-markers-end-listing.md)
- [Deleted votes delayed a new cluster's offload by 15 s](deleted-votes-delay-offload.md)
- [A snapshot of over 999 parts could not commit on a versioned bucket of SeaweedFS](large-snapshot-on-versioned-bucket.md)
- [After `accept-older-metadata`, brokers refused their own bucket](older-metadata-refuses-bucket.md)
- [An expiry rule deleted a new snapshot's records after a first retention limit](first-limit-delays-renewal.md)
- [Renewal ignored the age of objects](renewal-ignores-object-age.md)
- [A watermark advanced on a marker that another server had](misrouted-watermark-marker.md)
- [A short check cleared the refusal of a full one](short-check-clears-refusal.md)
- [A refused watermark marker of one stream moved its broker's other streams](refused-marker-moves-streams.md)
- [On SeaweedFS, the copy of a missing marker did not fail as missing](seaweed-copy-of-missing-marker.md)
- [A stream that had lost all objects after its last origin got no new generation](lost-tail-after-origin.md)
- [`verify` and `restore` succeeded although a stream's last object was lost](lost-last-object-called-intact.md)
- [A restored stream without its continuation stays unavailable, and `verify` calls it intact](restored-stream-without-continuation.md)

## Controllers, metadata and failover

- [A late relay added a copy to a congested uplink (partly open)](late-relay-congests-uplink.md)
- [Older metadata made two primaries, or hid the only one](older-metadata-makes-two-primaries.md)
- [A primary without a controller quorum neither prevented a promotion nor yielded to it](promotion-ignores-running-primary.md)
- [A lost write was reported as rejected](lost-write-reported-as-rejected.md)
- [Two histories had the same generation, and the same stream ids](generation-ids-repeat.md)
- [Four suspects in the terms of two clusters](term-leads.md)
- [A finalization did not wait for the targets](finalization-not-recorded.md)
- [`HEALTHY` before a stream had rolled after a target's restart](healthy-before-roll.md)
- [Relief returned a stream to a broker whose partition had just healed](relief-ignores-flapping.md)
- [Rolls without offload grew the metadata past one frame](chains-outgrow-frame.md)
- [Abandoned cold queries blocked all outcome queries](cold-queries-block-hot.md)
- [The documents contradicted each other](contradictory-documents.md)
- [A creation that timed out revived a deleted stream](delayed-creation-revives-stream.md)
- [A deposed idle owner kept its clients](deposed-owner-keeps-clients.md)
- [`drain` and `declare-lost` undid each other](drain-and-loss-undo-each-other.md)
- [A second process spoke for a controller](duplicate-controller.md)
- [A broker with a target's id replaced that target](duplicate-replaces-target.md)
- [Controllers on old directories forked the nodes' metadata](forked-metadata.md)
- [One recorded gap made the controllers commit without end](gap-proposal-loop.md)
- [Heartbeats stayed on a stalled path](heartbeats-use-stalled-path.md)
- [One start of 0.1.0 truncated all three controller logs](log-truncated-by-earlier-release.md)
- [A new leader forgot the pause of balancing](new-leader-balances-at-once.md)
- [`accept-older-metadata` reused stream ids and entry indexes](older-metadata-reuses-ids.md)
- [`HEALTHY` with one usable broker](one-active-broker-healthy.md)
- [A reply counted for whichever target had the address](reused-address.md)
- [A stream returned to a throttled zone](stream-returns-to-throttled-zone.md)
- [A takeover waited for a throttled target](takeover-waits-for-throttled-target.md)
- [Targets forgot the metadata version that they had seen](target-forgets-metadata-version.md)
- [A throttled controller stayed the leader](throttled-leader-delays-commits.md)
- [A throttled owner looked busy](throttled-owner-looks-busy.md)
- [Transfers that made progress were aborted](transfer-timeouts-waste-link.md)
- [A command that timed out overrode a later, confirmed one](unchanged-command-not-ordered.md)
- [An unreachable owner kept its streams](unreachable-owner-keeps-streams.md)
- [The last target's warm-up prolonged a total outage](warm-up-prolongs-outage.md)
- [A handover ended a restarted broker's warm-up](handover-ends-warm-up.md)
- [`node drain` of a lost target never ended](drain-of-lost-target.md)
- [A duplicate process witnessed a controller's clean stop](duplicate-is-zone-witness.md)
- [A target stayed down after its duplicate had ended](duplicate-keeps-target-down.md)
- [An owner whose link carried a part of the load kept its streams](half-throttled-owner-keeps-streams.md)
- [`accept-older-metadata` lost records whose segment was merged after the backup](older-metadata-loses-merged-segment.md)
- [A proposed roll to two members stalled when one of them failed](proposed-pair-stalls.md)
- [A broker that never registered is not reported](unregistered-broker-not-reported.md)
- [One unreadable copy stalled `accept-loss`](accept-loss-repeats-failed-read.md)
- [An applied command was reported as refused](applied-command-reported-refused.md)
- [A target failed at every start with "two extents contain index"](duplicate-extents-at-start.md)
- [A segment that was indexed late reported a lost tail as intact](late-segment-reported-intact.md)
- [Severe CPU starvation changes the owner](starved-brokers-change-owner.md)
- [`stream list` showed `open` for a stream without a running owner](stopped-owner-listed-as-open.md)
- [On a slow store with timeouts, watermarks advanced less often than in 68925da](slow-store-confirmation.md)
- [A new client stayed with a cut-off broker behind its only bootstrap name](bootstrap-name-keeps-cut-off-broker.md)
- [Older directories undid a command that was confirmed while targets were down](command-confirmed-without-down-targets.md)
- [Full send queues hid a throttled owner](full-send-queue-hides-congestion.md)
- [`accept-older-metadata` discarded offloaded records after a missing object](older-metadata-truncates-at-gap.md)
- [After a pause, `consume --idle-timeout` called a busy stream idle](paused-consume-reports-idle.md)
- [A leader that committed nothing reported every stream as available](stalled-leader-reports-available.md)
- [A throttled owner was replaced late, and requests still waited for it](throttled-owner-replaced-late.md)
- [A name whose first address led to the wrong process was never left](name-keeps-wrong-peer.md)
- [A stopped example matcher fenced its successor](stopped-matcher-takes-over.md)
- [The status did not say that a takeover lacked space](takeover-hides-lack-of-space.md)
- [A takeover waited for the reads of a wrong disk](takeover-waits-for-wrong-disk.md)
- [Temporary keys break readers of the documented layout](temporary-keys-in-stream-prefix.md)
- [A descriptor, tombstone or manifest reached only another server](unconfirmed-descriptors.md)
- [`verify` and `restore` stopped at a listing that was falsely complete](falsely-complete-listing.md)
- [The status said "no write commits" and `UNAVAILABLE` while writes committed](status-targets-cut-from-controllers.md)
- [The test of another broker's path displaced the load of an overload](path-test-displaces-load.md)
- [Addresses that a bootstrap name gained later were never tried](later-dns-addresses-not-tried.md)
- [`accept-older-metadata` used the offsets of a lost last object again](older-metadata-reuses-lost-tail.md)
- [A throttled owner kept its streams if the zones were over 35 ms apart](path-test-fails-on-long-round-trip.md)
- [A repair dropped the entries that had joined its segment](replacement-drops-extended-segment.md)
- [The handover from a zone with a throttled downlink took up to 12 s](slow-handover-from-throttled-downlink.md)
- [Writes stalled long after a power loss of all servers](slow-restart-of-all-servers.md)
- [A target with a large spill index starts slowly](slow-start-with-large-index.md)
- [Targets kept the reserve of sessions that had ended](stale-session-reserve.md)
- [Takeovers never completed behind a long queue of reads](takeover-reads-never-complete.md)
- [Tests that depend on real time](tests-depend-on-real-time.md)
- [A busy stream hides that its broker cannot upload another one](busy-stream-hides-refusal.md)
- [A client kept dialing a name's former addresses](former-dns-addresses-dialed.md)
- [`accept-older-metadata` discarded all records after an origin whose first object was lost](older-metadata-skips-assessment.md)
- [Outdated path tests delay the handover from a throttled owner](failed-path-tests-delay-handover.md)
- [Latency spikes delayed the return to three zones](latency-spikes-delay-rolls.md)
- [Targets that fill repeatedly move streams (open)](refilling-targets-move-streams.md)
- [A certificate that every broker refused was reported as an outage](refused-certificate-reported-as-outage.md)
- [One read of a slow disk exceeded the broker's timeout](slow-read-exceeds-timeout.md)

## Commands, configuration and examples

- [The rig discarded the history of a failed check](rig-discards-failed-history.md)
- [A broker that had missed a revocation served the client](stale-broker-forwards-revoked-client.md)
- [A paused controller executed a revoked client's command](paused-controller-runs-revoked-command.md)
- [`consume --allow-stale` fails with TLS (open)](allow-stale-fails-with-tls.md)
- [A revoked administrator can declare a controller lost in an isolated zone (open)](revoked-admin-declares-controller-lost.md)
- [Brokers that were cut off renewed an endpoint's lease](endpoint-lease-from-one-zone.md)
- [A broker of 0.4.0 renewed an endpoint's lease](old-broker-renews-endpoint-lease.md)
- [A revocation missed a renewed TLS session](renewed-session-ignores-revocation.md)
- [Recovery procedures undid a revocation](procedures-undo-revocation.md)
- [Large rights stalled all brokers](large-rights-stall-brokers.md)
- [The rig's prewritten memory omitted the spill](rig-omits-spill-memory.md)
- [A server ignored a change of its cpuset](cpuset-change-ignored.md)
- [The kernel killed a broker that had passed its memory check](memory-limit-kills-broker.md)
- [`produce` committed a file of the JDK](closed-standard-input.md)
- [A retention past the limit broke `stream list`](command-limits.md)
- [`consume` ignored its timeouts during a stuck cold read](consume-timeouts-cold-read.md)
- [`node drain` reported a target as drained that still had records](drain-reports-drained.md)
- [An evicted example matcher stayed active, and matched nothing](evicted-matcher-stays-active.md)
- [The example gateway dropped a report if its handler threw](gateway-drops-report.md)
- [An interrupted `snapshot store` stopped all matching](interrupted-store-stops-matchers.md)
- [`produce` dropped any JSON object with `event_id`](json-event-id-dropped.md)
- [The resume recipe duplicated records of JSON input](json-resume-duplicates.md)
- [A copy in the line format changed records](line-copy-changes-records.md)
- [A moved local cluster refused its bucket](local-port-move.md)
- [`local stop` stopped nothing after a clock step](local-stop-after-clock-step.md)
- [The example matcher decoded its snapshot on the client's thread](matcher-decodes-on-event-loop.md)
- [`outcome --count` called a range committed that starts before its epoch](outcome-range-before-epoch.md)
- [Commands exited with 0 when their output was lost](output-error-ignored.md)
- [`produce` withheld a failure until its next input](produce-failure-waits-for-input.md)
- [A typing error printed the object store's secret](secret-in-configuration-error.md)
- [A certificate that cannot work was checked and reloaded](unusable-certificate.md)
- [One failed reload ended all later reloads of the rights](failed-reload-ends-reloads.md)
- [The example gateway called itself connected while it withheld reports](gateway-connected-during-epoch-check.md)
- [Hung name lookups blocked all other lookups](hung-lookup-blocks-others.md)
- [`certificate issue` could make `rights.yaml` invalid](issue-invalidates-rights.md)
- [`rotate-ca remove` succeeded without a rotation](remove-without-rotation.md)
- [No test found a lost write in a roll, or a buffer leak](tests-miss-rolls-and-leaks.md)
- [Two faults of the socket thread](socket-thread-pause.md)
- [A replaced AWS credentials file was not reloaded](credentials-file-not-reloaded.md)
- [`accept-older-metadata` would have reused stream ids with a higher stream limit](stream-ids-reused-after-loss.md)
- [A failback could discard records that it had not exported](failback-without-export.md)
- [A failback did not export a stream that the promoted cluster had deleted](failback-omits-deleted-stream.md)
- [A failback removed a snapshot without exporting it](failback-omits-snapshots.md)
- [A standby discards a snapshot that the primary has lost (open)](standby-discards-lost-snapshot.md)
- [A failback and a switchover lost records that the primary kept forever](switchover-loses-retained-records.md)
- [After a switchover, an expiry rule deleted the old primary's snapshot](switchover-stops-snapshot-renewal.md)
- [A standby never copied the successor of a lost stream](standby-keeps-lost-stream.md)
- [A standby gave up its snapshot before it had the next one](standby-drops-snapshot-early.md)
- [A restore from a standby's bucket had neither a snapshot nor its first records](standby-restore-omits-snapshot.md)
- [A standby rejected a repeated command that had taken effect](creation-refused-after-commit.md)
- [A standby stored entries above its feature level](switchover-to-later-level.md)
- [One cut-off broker of the standby admitted a promotion](cut-broker-admits-promotion.md)
- [A cancelled switchover hid an outage](cancelled-switchover-hides-outage.md)
- [A switchover cleared the preferred zones](switchover-clears-preferred-zones.md)
- [The sweep deleted the bundles of lost streams](bundles-of-lost-streams.md)
- [The Kafka endpoint fences no earlier epoch](kafka-epoch-not-fenced.md)
- [After an outage, librdkafka stored records twice, or failed for good](outage-duplicates-idempotent-records.md)
- [A repeated Kafka batch got other records' offsets](duplicate-gets-wrong-offsets.md)
- [A new Kafka batch was acknowledged as a duplicate](different-batch-acknowledged-as-duplicate.md)
- [Closed Kafka producers locked gateways out of a stream](closed-kafka-producers-block-gateways.md)
- [Kafka consumers took two histories for one](recreated-stream-skips-kafka-records.md)
- [A Kafka group's offset had no history](resumed-consumer-misses-truncation.md)
- [A paused Kafka endpoint applied an old commit](paused-endpoint-reverts-commit.md)
- [A paused commit still overrode `reader set`](paused-commit-overrides-reader-set.md)
- [A loss stopped a running Kafka member whose commit had no epoch](loss-stops-running-java-consumer.md)
- [A librdkafka group consumed nothing after an outage](group-stays-unassigned-after-outage.md)
- [kafka-go and kafkajs 2.1 could not join a group](subscription-v1-closes-connection.md)
- [Kafka groups used up a stream's reader names](kafka-groups-exhaust-reader-names.md)
- [The Kafka endpoint had no total bound on memory, and outlived its client](kafka-endpoint-exhausts-memory.md)
- [Smaller leads in the Kafka endpoint (partly open)](kafka-leads.md)
- [A client could exhaust a broker's memory](long-zone-name-exhausts-heap.md)
- [A new reader for each page bypassed the replay quota](new-readers-bypass-replay-quota.md)
- [`consume` reported a wait for the replay quota as an outage](replay-quota-reported-as-outage.md)
- [The loss of all nodes raised no critical alert](total-outage-raises-no-critical-alert.md)
- [A new quota failed a flooding gateway's accepted writes (partly open)](new-quota-rejects-accepted-writes.md)
- [`verify` called a bucket with a corrupt bundle intact](corrupt-bundle-called-intact.md)
- [An empty standby poses as a primary](empty-standby-poses-as-primary.md)
- [A standby's feed stays at the wrong broker](feed-at-reused-address.md)
