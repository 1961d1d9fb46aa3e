package io.orderbus.controller;

import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.controller.state.DiskHistory;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds and reports the runs of brokers and targets that use another node's id. They are omitted
 * from the health reports, so they neither register nor affect the status.
 *
 * <p>A run is a duplicate if the id belongs to another role, or if a running process matches the
 * registration better. A duplicate with another disk also stays one while the registered target
 * pauses or restarts, since its registration would make that target's copies count as lost. The
 * exception is a disk that had the id earlier: the registered run is then the more likely
 * duplicate.
 */
final class DuplicateNodes implements NodeProblems.Source {
  /** Exceeds the time for which the controllers hear a run after it has ended. */
  private static final int RESTART_OVERLAP_TIMEOUTS = 10;

  private static final int MAX_CONFIRMED_RUN_COUNT = 256;

  private final ClusterMetadata metadata;
  private final DiskHistory diskHistory;
  private final Set<String> controllerIds;
  private final long maxOverlapNanos;

  /** Includes silent runs, which can return. The one that was heard last is at the end. */
  private final SequencedSet<NodeInfo> confirmedRuns = new LinkedHashSet<>();

  private Map<NodeInfo, Long> detectionNanosByRun = Map.of();
  private long nowNanos;

  DuplicateNodes(NodeConfig config, ClusterState state) {
    this.metadata = state.getMetadata();
    this.diskHistory = state.getDiskHistory();
    this.controllerIds = config.controllers().keySet();
    this.maxOverlapNanos = getMaxRestartOverlapNanos(config);
  }

  /** Returns for how long two runs of a node can seem to be alive after an ordinary restart. */
  static long getMaxRestartOverlapNanos(NodeConfig config) {
    return RESTART_OVERLAP_TIMEOUTS * config.failureTimeout().toNanos();
  }

  /** Finds the duplicates in {@code reports}, and returns the reports without them. */
  List<HealthReport> removeDuplicates(List<HealthReport> reports, long runningTimeNanos) {
    nowNanos = runningTimeNanos;
    if (confirmedRuns.isEmpty() && reports.stream().allMatch(this::hasOnlyRegisteredRuns)) {
      detectionNanosByRun = Map.of();
      return reports;
    }
    Map<String, Set<NodeInfo>> runsById = new LinkedHashMap<>();
    for (HealthReport report : reports) {
      for (Observation observation : report.observations()) {
        NodeInfo run = observation.heartbeat().node();
        runsById.computeIfAbsent(run.nodeId(), _ -> new LinkedHashSet<>()).add(run);
      }
    }
    Map<NodeInfo, Long> found = new LinkedHashMap<>();
    for (Set<NodeInfo> runs : runsById.values()) {
      for (NodeInfo run : runs) {
        if (conflictsWithRegistration(run, runs)) {
          found.put(run, detectionNanosByRun.getOrDefault(run, nowNanos));
          if (isConfirmed(run)) {
            confirmedRuns.addLast(run);
          }
        } else {
          confirmedRuns.remove(run);
        }
      }
    }
    while (confirmedRuns.size() > MAX_CONFIRMED_RUN_COUNT) {
      confirmedRuns.removeFirst();
    }
    detectionNanosByRun = found;
    return found.isEmpty() ? reports : reports.stream().map(this::filterReport).toList();
  }

  boolean isDuplicate(NodeInfo run) {
    return detectionNanosByRun.containsKey(run);
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    for (NodeInfo run : detectionNanosByRun.keySet()) {
      if (isConfirmed(run)) {
        sink.accept(
            ReportedProblem.ofNode(
                Problem.Kind.DUPLICATE_NODE,
                "ignores the %s process at %s, whose node_id=%s belongs to another node."
                    .formatted(run.role().formatName(), run.address(), run.nodeId()),
                "Stop that process, and give it its own node_id. If it replaces a stopped node of the same role, restart it."));
      }
    }
  }

  private boolean hasOnlyRegisteredRuns(HealthReport report) {
    for (Observation observation : report.observations()) {
      NodeInfo run = observation.heartbeat().node();
      NodeMetadata registered = metadata.findNode(run.nodeId()).orElse(null);
      if (registered == null || !registered.info().equals(run)) {
        return false;
      }
    }
    return true;
  }

  private boolean conflictsWithRegistration(NodeInfo run, Set<NodeInfo> runsWithId) {
    NodeMetadata node = metadata.findNode(run.nodeId()).orElse(null);
    if (node == null) {
      if (controllerIds.contains(run.nodeId())) {
        return true;
      }
      // A delayed proposal can still add a removed target to a chain.
      return run.role() != Role.STORAGE
          && metadata
              .findRemovedNode(run.nodeId())
              .filter(removed -> removed.info().role() == Role.STORAGE)
              .isPresent();
    }
    NodeInfo registered = node.info();
    if (run.equals(registered)) {
      return false;
    }
    if (run.role() != registered.role()) {
      return true;
    }
    if (node.status() != NodeStatus.DOWN && runsWithId.contains(registered)) {
      return true;
    }
    return run.diskId() != registered.diskId()
        && !node.mode().isLost()
        && ((isConfirmed(run) && !diskHistory.hasEarlierDisk(run))
            || runsWithId.stream().anyMatch(other -> other.diskId() == registered.diskId()));
  }

  private boolean isConfirmed(NodeInfo run) {
    return confirmedRuns.contains(run)
        || nowNanos - detectionNanosByRun.getOrDefault(run, nowNanos) > maxOverlapNanos;
  }

  private HealthReport filterReport(HealthReport report) {
    return new HealthReport(
        report.complete(),
        report.observations().stream()
            .filter(observation -> !isDuplicate(observation.heartbeat().node()))
            .toList());
  }
}
