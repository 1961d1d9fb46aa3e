package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import java.util.Collection;
import java.util.List;

/**
 * Finds nodes that have seen a later change to a stream than this controller has applied. A current
 * leader has every committed change, so for it they prove that the controllers' logs were rolled
 * back. It would grant epochs twice, and continue streams from segments that are closed.
 *
 * <p>Changes to nodes are not compared: rolled-back controllers commit those before they hear a
 * target. A change to a stream would then have a later version than the targets have seen, so it
 * waits for {@link #mayChangeStreams}.
 */
final class RollbackDetector {
  private final ClusterMetadata metadata;
  private List<String> newerNodeIds = List.of();
  private boolean confirmedByTarget;

  RollbackDetector(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void updateReports(Collection<HealthReport> reports) {
    List<Heartbeat> heartbeats =
        reports.stream()
            .flatMap(report -> report.observations().stream())
            .map(Observation::heartbeat)
            .toList();
    newerNodeIds =
        heartbeats.stream()
            .filter(heartbeat -> heartbeat.streamVersion() > metadata.getStreamVersion())
            .map(heartbeat -> heartbeat.node().nodeId())
            .distinct()
            .sorted()
            .toList();
    confirmedByTarget =
        !isBehindNodes()
            && (confirmedByTarget
                || heartbeats.stream()
                    .anyMatch(heartbeat -> heartbeat.node().role() == Role.STORAGE));
  }

  /**
   * Returns whether this run has heard a target since it was last behind a node, or no target is
   * registered.
   */
  boolean mayChangeStreams() {
    return confirmedByTarget
        || metadata.getNodes().stream().noneMatch(node -> node.info().role() == Role.STORAGE);
  }

  boolean isBehindNodes() {
    return !newerNodeIds.isEmpty();
  }

  /** Returns the nodes that are ahead of this controller, in order. */
  List<String> getNewerNodeIds() {
    return newerNodeIds;
  }
}
