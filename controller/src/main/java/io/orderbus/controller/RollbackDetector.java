package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.metadata.ClusterMetadata;
import java.util.Collection;
import java.util.List;

/**
 * Finds nodes that have seen a later change to a stream than this controller has applied. A current
 * leader has every committed change, so for it they prove that the controllers' logs were rolled
 * back. It would grant epochs twice, and continue streams from segments that are closed.
 *
 * <p>Changes to nodes are not compared: rolled-back controllers commit those before they hear a
 * target. An epoch needs registered targets, and so their heartbeats.
 */
final class RollbackDetector {
  private final ClusterMetadata metadata;
  private List<String> newerNodeIds = List.of();

  RollbackDetector(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void updateReports(Collection<HealthReport> reports) {
    newerNodeIds =
        reports.stream()
            .flatMap(report -> report.observations().stream())
            .map(Observation::heartbeat)
            .filter(heartbeat -> heartbeat.streamVersion() > metadata.getStreamVersion())
            .map(heartbeat -> heartbeat.node().nodeId())
            .distinct()
            .sorted()
            .toList();
  }

  boolean isBehindNodes() {
    return !newerNodeIds.isEmpty();
  }

  /** Returns the nodes that are ahead of this controller, in order. */
  List<String> getNewerNodeIds() {
    return newerNodeIds;
  }
}
