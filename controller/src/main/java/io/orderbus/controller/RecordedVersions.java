package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The metadata versions that the targets have stored durably. Only those let the {@link
 * RollbackDetector} expose old directories after all nodes have stopped.
 *
 * <p>That detector waits for any one target in each of two zones. So a zone has recorded a version
 * only once all its running targets have.
 */
final class RecordedVersions {
  private final ClusterState state;

  private List<HealthReport> reports = List.of();

  RecordedVersions(ClusterState state) {
    this.state = state;
  }

  void updateReports(List<HealthReport> newReports) {
    reports = newReports;
  }

  /**
   * Returns whether two zones have recorded {@code version}, or all zones if there are fewer.
   *
   * @param needsDownTargets whether a zone whose targets are down, and not lost, counts as a zone
   */
  boolean isRecorded(long version, boolean needsDownTargets) {
    Set<NodeInfo> recordingRuns =
        reports.stream()
            .flatMap(report -> report.observations().stream())
            .map(Observation::heartbeat)
            .filter(heartbeat -> heartbeat.recordedVersion() >= version)
            .filter(heartbeat -> state.hasVersion(heartbeat.recordedVersion()))
            .map(Heartbeat::node)
            .collect(Collectors.toSet());
    Set<String> zones = new HashSet<>();
    Set<String> recordingZones = new HashSet<>();
    Set<String> pendingZones = new HashSet<>();
    for (NodeMetadata node : state.getMetadata().getNodes()) {
      NodeInfo run = node.info();
      if (run.role() == Role.STORAGE && node.status() != NodeStatus.DOWN) {
        zones.add(run.zone());
        (recordingRuns.contains(run) ? recordingZones : pendingZones).add(run.zone());
      } else if (run.role() == Role.STORAGE && needsDownTargets && !node.mode().isLost()) {
        zones.add(run.zone());
      }
    }
    recordingZones.removeAll(pendingZones);
    return recordingZones.size() >= Math.min(Segment.QUORUM, zones.size());
  }
}
