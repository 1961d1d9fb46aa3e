package io.orderbus.controller;

import io.orderbus.controller.consensus.Consensus;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.StallDetector;
import io.orderbus.node.disk.DiskProbe;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.transport.EventLoop;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reports a controller that takes part in Raft, but does not sync, commit or apply entries. */
final class ConsensusMonitor implements NodeProblems.Source {
  private final Consensus consensus;
  private final ClusterMetadata metadata;
  private final RollbackDetector rollbackDetector;
  private final Path dataDirectory;
  private final StallDetector syncs = new StallDetector(StallDetector.DEFAULT_TIMEOUT);
  private final StallDetector commits = new StallDetector(StallDetector.DEFAULT_TIMEOUT);

  private long syncCount;
  private boolean syncPending;

  /** The highest metadata version in the heartbeats since the last sample. */
  private long newestVersion;

  ConsensusMonitor(
      Consensus consensus,
      ClusterMetadata metadata,
      RollbackDetector rollbackDetector,
      Path dataDirectory,
      EventLoop eventLoop) {
    this.consensus = consensus;
    this.metadata = metadata;
    this.rollbackDetector = rollbackDetector;
    this.dataDirectory = dataDirectory;
    eventLoop.scheduleRepeating(StallDetector.SAMPLE_INTERVAL.toNanos(), this::sampleProgress);
  }

  /** Notes that a node has the committed metadata {@code version}. */
  void handleNodeVersion(long version) {
    newestVersion = Math.max(newestVersion, version);
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (syncs.isStalled()) {
      sink.accept(DiskProbe.createStallProblem(dataDirectory));
    }
    if (consensus.isLeader() && rollbackDetector.isBehindNodes()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.METADATA_COMMITS_STALLED,
              "leads with older metadata than %s have seen, so it commits nothing. The controllers run on old data directories."
                  .formatted(rollbackDetector.getNewerNodeIds()),
              "Stop all three controllers, and then start them with their newest data_directory. If those are lost, see the runbook."));
    } else if (consensus.isLeader() && !rollbackDetector.isConfirmed()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.METADATA_COMMITS_STALLED,
              "leads, and has heard no storage target that confirms its metadata, so it commits nothing.",
              "Start a storage target, or restore the network to one."));
    } else if (commits.isStalled() && consensus.isLeader()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.METADATA_COMMITS_STALLED,
              "leads, and has not committed a pending change for %d s. There is no failover, trim or stream creation."
                  .formatted(commits.getTimeoutSeconds()),
              "Check the controllers' disks, and the network between them."));
    } else if (commits.isStalled()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.CONTROLLER_LAGGING,
              "has not applied a pending change for %d s.".formatted(commits.getTimeoutSeconds()),
              "Check the controllers' disks, and its link to the leader. Stop no other controller."));
    }
  }

  private void sampleProgress() {
    if (!syncPending) {
      syncPending = true;
      syncCount++;
      consensus.runWhenSynced(() -> syncPending = false);
    }
    syncs.addSample(syncCount, syncPending);

    boolean isBehind =
        consensus.getAppliedIndex() < consensus.getLastIndex()
            || metadata.getVersion() < newestVersion;
    commits.addSample(
        consensus.getAppliedIndex(), isBehind && consensus.findLeaderId().isPresent());
    newestVersion = 0;
  }
}
