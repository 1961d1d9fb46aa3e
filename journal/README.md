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
- [Schema versions and the feature level](schema-versions.md)
- [A broker that has missed the end of a stream](stale-brokers.md)
- [Review of the tests that the fixes changed](changed-tests-review.md)
- [Review of the fault tests that changed after 6385c03d](changed-fault-tests.md)
- [TLS keys change before their limits](tls-key-limits.md)
- [What the fixes cost on the append path](cost-of-fixes.md)
- [20,000 streams](many-streams.md)
- [Millions of deletions](stream-lifetime.md)
- [One object for many quiet streams](tail-bundles.md)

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
- [A standby cluster in a second region](standby.md)
- [Where a stream ends](stream-end.md)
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
- [Bounding the controller's work](bounded-controller.md)
- [Placement by host](host-placement.md)
- [Timeouts on starved machines](adaptive-timeouts.md)
- [Peer health](peer-health.md)
- [A broker that is slow but alive](slow-broker.md)
- [One measurement of each link](link-measurement.md)
- [A broker whose packets are late](late-routes.md)
- [The cluster's zones](zones.md)
- [Two clusters with one `cluster_id`](cluster-incarnation.md)
- [Operators' commands that race](deletion-fence.md)

## Client and commands

- [Idle clients, producers and routes](idle-clients.md)
- [A zone's cut under 240,000 producers](many-producers.md)
- [1,000 readers of one stream](many-readers.md)
- [Named readers, producer names and watermarks](named-readers.md)
- [The Kafka endpoint](kafka-endpoint.md)
- [Client](client.md)
- [Overload](overload.md)
- [Admission: refuse only what cannot commit](admission.md)
- [Quotas and the client list](quotas.md)
- [The collapse after a broker's loss](collapse.md)
- [Credits](credits.md)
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
- [Rights in one place](stored-rights.md)
- [Packaging and the format references](packaging.md)
- [Containers and probes](containers.md)

## Speed

- [Transport: one Netty thread, one read and one write per connection per iteration](transport.md)
- [Wire codec: Java records with a derived encoding](wire-codec.md)
- [Where the latency goes](latency.md)
- [Episodes in the hot stream's tail](latency-episodes.md)
- [Trade-offs of the append path](trade-offs.md)
- [Pacing the event loops](loop-pacing.md)
- [The cost of a record in the event loops](loop-cost.md)
- [An iteration in two passes](two-passes.md)
- [What the slowest orders wait for between bursts](collector-cycles.md)
- [Frames, notices and cache misses](cache-misses.md)
- [Fan-out through the local target](fan-out.md)
- [What a follower needs from the targets](header-relay.md)
- [Where venue peak's tail comes from](hop-trace.md)
- [Where the time goes at venue peak](where-the-time-goes.md)
- [Development runs of the scorecard](scorecard-runs.md)
- [Performance before the scorecard](performance-before-the-scorecard.md)
- [Socket threads](socket-thread.md)
- [One stream on five cores](hot-stream.md)
- [A reader's window](reader-window.md)
- [Background threads and the tail](background-threads.md)
- [The warm-up](warm-up.md)
- [The time of a failover](failover-time.md)
- [Stalls after a failover or a heal](failover-stalls.md)
- [A zone's heal on links of 400 Mbit/s](heal-on-limited-links.md)
- [The CPU time of uploads](upload-cost.md)
- [The requests of offload](offload-requests.md)
- [The CPU time of an idle controller](controller-idle-cost.md)
- [One scheduler for background work](background-scheduler.md)
- [Recovery must not take what appends need](recovery-load.md)
- [A broker's loss and return at the peak](return-at-peak.md)
- [The restart of all servers](restart.md)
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
- [A CPU cost in the simulation](simulated-cpu.md)
- [Failure scenarios as simulation tests](failure-scenarios.md)
- [Operator mistakes and the status in the random simulation](simulated-operator-mistakes.md)
- [Fault tests on real processes](real-process-faults.md)
- [The history, its checker and the load generator](history-checker.md)
- [Test groups side by side](test-groups.md)
- [The independent check](independent-check.md)

## Reviews and trials by models

- [Review of changed fault tests](test-changes-review.md)
- [Review of the tests that changed since 0.5.0](changed-tests-since-0.5.0.md)
- [Review of the features since cb7a11d](feature-review.md)
- [Design audit](design-audit.md)
- [Audit of the assumptions about libraries and services](assumptions-audit.md)
- [A deployment from the docs alone](deployment-trial.md)
- [The known faults of 0.1.0, and their tests](known-faults.md)
- [Obstacles for a new user](new-user-obstacles.md)
- [Suspected bugs of readers and snapshots that break no promise](reader-and-snapshot-leads.md)

## Bugs

Each bug has an entry in [bugs/](bugs/README.md). [Open bugs and untried leads](open-bugs-and-leads.md) lists what remains.
