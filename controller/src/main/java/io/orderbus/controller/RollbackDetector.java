package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds nodes that have seen a metadata version which this controller has not applied. A current
 * leader has every committed change, so for it they prove that the controllers' logs were rolled
 * back. It would grant epochs twice, and continue streams from segments that are closed.
 *
 * <p>Any change of rolled-back controllers forks the metadata, so all wait for {@link
 * #isConfirmed}.
 */
final class RollbackDetector {
  private final ClusterState state;

  /** The zones of the targets that this run has heard since it was last behind a node. */
  private final Set<String> confirmingZones = new HashSet<>();

  private List<Heartbeat> newerHeartbeats = List.of();
  private Set<String> targetZones = Set.of();

  RollbackDetector(ClusterState state) {
    this.state = state;
  }

  void updateReports(Collection<HealthReport> reports) {
    List<Heartbeat> heartbeats =
        reports.stream()
            .flatMap(report -> report.observations().stream())
            .map(Observation::heartbeat)
            .toList();
    newerHeartbeats = heartbeats.stream().filter(this::hasUnknownVersion).toList();
    targetZones =
        heartbeats.stream()
            .filter(heartbeat -> heartbeat.node().role() == Role.STORAGE)
            .map(heartbeat -> heartbeat.node().zone())
            .collect(Collectors.toSet());
    if (isBehindNodes()) {
      confirmingZones.clear();
    } else {
      confirmingZones.addAll(targetZones);
    }
  }

  /**
   * Returns whether the sender has seen changes that this controller lacks. An accepted loss covers
   * only earlier runs, since no update removes a change from a running node's copy.
   */
  boolean hasUnknownVersion(Heartbeat heartbeat) {
    long recordedVersion = heartbeat.recordedVersion();
    return !state.hasVersion(heartbeat.metadataVersion())
        || !(state.hasVersion(recordedVersion)
            || state.getHistory().precedesAcceptedLoss(recordedVersion));
  }

  /** Returns whether a target has confirmed the metadata, or none is registered. */
  boolean isConfirmed() {
    return isConfirmedByZones(1);
  }

  /** One target may have missed the last changes, and a forked stream can change the bucket. */
  boolean mayChangeStreams() {
    return isConfirmedByZones(Segment.QUORUM);
  }

  boolean isBehindNodes() {
    return !newerHeartbeats.isEmpty();
  }

  /**
   * Returns the highest lost version, if every node that is ahead accepts its loss. One target
   * alone may have missed the last changes, so it needs those of two zones.
   */
  OptionalLong findAcceptedLostVersion() {
    return targetZones.size() >= Segment.QUORUM
            && newerHeartbeats.stream().allMatch(Heartbeat::acceptsOlderMetadata)
        ? newerHeartbeats.stream().mapToLong(Heartbeat::recordedVersion).max()
        : OptionalLong.empty();
  }

  /** Returns the latest term that the targets which accept the loss have stored, or NONE. */
  ClusterTerm getRecordedTerm() {
    return newerHeartbeats.stream()
        .map(Heartbeat::recordedTerm)
        .max(Comparator.comparingLong(ClusterTerm::number).thenComparingLong(ClusterTerm::version))
        .orElse(ClusterTerm.NONE);
  }

  /** Returns the nodes that are ahead of this controller, in order. */
  List<String> getNewerNodeIds() {
    return newerHeartbeats.stream()
        .map(heartbeat -> heartbeat.node().nodeId())
        .distinct()
        .sorted()
        .toList();
  }

  private boolean isConfirmedByZones(int zoneCount) {
    return confirmingZones.size() >= zoneCount
        || state.getMetadata().getNodes().stream()
            .filter(node -> node.info().role() == Role.STORAGE && !node.mode().isLost())
            .allMatch(target -> confirmingZones.contains(target.info().zone()));
  }
}
