package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.message.Command.RecordVersion;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.RelayVersion;
import io.orderbus.protocol.message.ControllerMessage.VersionRelayed;
import io.orderbus.protocol.message.Result.VersionRecorded;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The metadata versions that the targets have stored durably. Only those let the {@link
 * RollbackDetector} expose old directories after all nodes have stopped.
 *
 * <p>That detector waits for any one target in each of two zones. So a zone has recorded a version
 * only once all its targets have, also those that are down. Brokers relay the version to those.
 */
final class RecordedVersions {
  /** Matches no target's version, so that a relay only reads it. */
  private static final long UNKNOWN_VERSION = -1;

  private record Query(long version, boolean needsDownTargets) {}

  private final ClusterState state;
  private final Map<String, VersionRecorded> relayedVersionsByTargetId = new HashMap<>();

  /** The commands of one Raft entry wait for the same version, and so share their answer. */
  private final Map<Query, List<String>> awaitedIdsByQuery = new HashMap<>();

  private List<HealthReport> reports = List.of();

  RecordedVersions(ClusterState state) {
    this.state = state;
  }

  void updateReports(List<HealthReport> newReports) {
    reports = newReports;
    awaitedIdsByQuery.clear();
  }

  void handleRelayedVersion(VersionRelayed relayed) {
    if (state.getMetadata().findNode(relayed.targetId()).isPresent()) {
      relayedVersionsByTargetId.put(relayed.targetId(), relayed.result());
      awaitedIdsByQuery.clear();
    }
  }

  /** Returns a request for each target that is down, and may lack {@code version}. */
  List<RelayVersion> createRelayRequests(long version) {
    return streamTargets()
        .filter(target -> target.status() == NodeStatus.DOWN && !target.mode().isLost())
        .filter(target -> !hasRecorded(getRelayedVersion(target), version))
        .map(
            target ->
                new RelayVersion(
                    target.info().nodeId(), new RecordVersion(getRelayedVersion(target), version)))
        .toList();
  }

  /**
   * Returns the targets that {@code version} waits for: none once two zones have recorded it, or
   * all zones if there are fewer.
   *
   * @param needsDownTargets whether a target that is down counts, unless it is lost. A drained one
   *     then counts only in a zone that has no other.
   */
  List<String> listAwaitedTargetIds(long version, boolean needsDownTargets) {
    return awaitedIdsByQuery.computeIfAbsent(
        new Query(version, needsDownTargets), _ -> findAwaitedTargetIds(version, needsDownTargets));
  }

  private List<String> findAwaitedTargetIds(long version, boolean needsDownTargets) {
    Set<NodeInfo> recordingRuns =
        reports.stream()
            .flatMap(report -> report.observations().stream())
            .map(Observation::heartbeat)
            .filter(heartbeat -> hasRecorded(heartbeat.recordedVersion(), version))
            .map(Heartbeat::node)
            .collect(Collectors.toSet());
    List<List<String>> awaitedIdsOfZones =
        streamTargets()
            .filter(
                target ->
                    target.status() != NodeStatus.DOWN
                        || (needsDownTargets && !target.mode().isLost()))
            .collect(Collectors.groupingBy(target -> target.info().zone()))
            .values()
            .stream()
            .map(
                zoneTargets ->
                    omitRetiredTargets(zoneTargets).stream()
                        .filter(target -> !recordingRuns.contains(target.info()))
                        .filter(target -> !hasRecorded(getRelayedVersion(target), version))
                        .map(target -> target.info().nodeId())
                        .toList())
            .toList();
    return awaitedIdsOfZones.stream().filter(List::isEmpty).count() >= Segment.QUORUM
        ? List.of()
        : awaitedIdsOfZones.stream().flatMap(List::stream).sorted().toList();
  }

  /** A cluster is healthy while drained targets are stopped, so they must not delay commands. */
  private static List<NodeMetadata> omitRetiredTargets(List<NodeMetadata> zoneTargets) {
    List<NodeMetadata> remaining =
        zoneTargets.stream()
            .filter(target -> target.status() != NodeStatus.DOWN || !target.mode().isDrained())
            .toList();
    return remaining.isEmpty() ? zoneTargets : remaining;
  }

  private Stream<NodeMetadata> streamTargets() {
    return state.getMetadata().getNodes().stream()
        .filter(node -> node.info().role() == Role.STORAGE);
  }

  private boolean hasRecorded(long recordedVersion, long version) {
    return recordedVersion >= version && state.hasVersion(recordedVersion);
  }

  /** A version of another history is unknown, since no relay may replace that evidence. */
  private long getRelayedVersion(NodeMetadata target) {
    VersionRecorded relayed = relayedVersionsByTargetId.get(target.info().nodeId());
    return relayed != null
            && relayed.diskId() == target.info().diskId()
            && state.hasVersion(relayed.version())
        ? relayed.version()
        : UNKNOWN_VERSION;
  }
}
