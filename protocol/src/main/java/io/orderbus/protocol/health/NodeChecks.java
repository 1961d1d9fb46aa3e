package io.orderbus.protocol.health;

import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Diagnoses the brokers and storage targets. */
final class NodeChecks {
  /** With fewer, the loss of one zone leaves no broker. */
  private static final int MIN_BROKER_ZONE_COUNT = 2;

  private final ClusterReport report;
  private final ClusterMetadata metadata;
  private final Findings findings;

  NodeChecks(ClusterReport report, ClusterMetadata metadata, Findings findings) {
    this.report = report;
    this.metadata = metadata;
    this.findings = findings;
  }

  void checkNodes() {
    checkCapacity();
    checkZones(Role.STORAGE, "storage targets", Segment.MAX_ENSEMBLE_SIZE);
    checkZones(Role.BROKER, "brokers", MIN_BROKER_ZONE_COUNT);
    metadata.getNodes().forEach(this::checkStatus);
    metadata.getNodes().forEach(this::checkReporting);
    report.conditions().forEach(this::checkCondition);
  }

  private void checkCapacity() {
    Kind kind = areAllStreamsServed() ? Kind.FAILOVER_BLOCKED : Kind.TOO_FEW_NODES;
    if (metadata.getNodes().stream()
        .noneMatch(node -> node.info().role() == Role.BROKER && node.status() == NodeStatus.UP)) {
      findings.add(
          kind,
          "brokers",
          "none is up, so no stream gets a new owner.",
          "Start or undrain a broker.");
    }
    if (countTargetZones(node -> true) < Segment.QUORUM) {
      findings.add(
          kind,
          "storage targets",
          "the controllers reach them in fewer than two zones, so no stream gets a new owner. Writes commit only while their owner reaches two.",
          "Start a target in another zone, or restore the network between it and the controllers.");
    } else if (countTargetZones(
            nodeId -> report.findCondition(nodeId).filter(NodeCondition::full).isEmpty())
        < Segment.QUORUM) {
      findings.add(
          Kind.NO_SPACE,
          "storage targets",
          "fewer than two zones have space, so new records are rejected.",
          "Restore the object store, raise spill_limit, or add targets.");
    }
  }

  /** Returns whether there are streams, and the owner of each reports that it can commit. */
  private boolean areAllStreamsServed() {
    Map<String, Set<Integer>> servedIdsByNodeId = new HashMap<>();
    for (NodeCondition condition : report.conditions()) {
      servedIdsByNodeId.put(condition.nodeId(), new HashSet<>(condition.servedStreamIds()));
    }
    List<StreamMetadata> streams =
        metadata.getStreams().stream().filter(stream -> !stream.isDeleting()).toList();
    return !streams.isEmpty()
        && streams.stream()
            .allMatch(
                stream ->
                    servedIdsByNodeId
                        .getOrDefault(stream.ownerId(), Set.of())
                        .contains(stream.streamId()));
  }

  /** A node that has never started is not in the metadata, so it cannot be reported as down. */
  private void checkZones(Role role, String subject, int minZoneCount) {
    List<String> zones =
        metadata.getNodes().stream()
            .filter(node -> node.mode() == NodeMode.ACTIVE)
            .map(NodeMetadata::info)
            .filter(node -> node.role() == role)
            .map(NodeInfo::zone)
            .distinct()
            .sorted()
            .toList();
    if (zones.size() < minZoneCount) {
      findings.add(
          Kind.TOO_FEW_ZONES,
          subject,
          "registered and not drained or lost in the zones %s; surviving the loss of a zone takes %d."
              .formatted(zones, minZoneCount),
          "Start or undrain one in another zone. If it runs, check its log: it registers when it reaches a controller.");
    }
  }

  /** Returns the number of zones in which a target runs whose id passes {@code filter}. */
  private long countTargetZones(Predicate<String> filter) {
    return metadata.getNodes().stream()
        .filter(node -> node.status() != NodeStatus.DOWN)
        .map(NodeMetadata::info)
        .filter(node -> node.role() == Role.STORAGE && filter.test(node.nodeId()))
        .map(NodeInfo::zone)
        .distinct()
        .count();
  }

  private void checkStatus(NodeMetadata node) {
    String nodeId = node.info().nodeId();
    boolean isBroker = node.info().role() == Role.BROKER;
    if (node.mode().isLost()) {
      findings.add(
          Kind.TARGET_LOST,
          nodeId,
          "declared lost.",
          "Start it with a new disk, or run: orderbus node remove " + nodeId);
      if (node.mode().isDrained()) {
        checkDrain(nodeId, isBroker);
      }
    } else if (node.mode() == NodeMode.DRAINED) {
      checkDrain(nodeId, isBroker);
    } else if (node.status() == NodeStatus.DOWN) {
      findings.add(
          Kind.NODE_DOWN,
          nodeId,
          "down in zone %s.".formatted(node.info().zone()),
          "Start the process, or restore the network to it. If it will not return, run: orderbus node remove NODE");
    } else if (node.status() == NodeStatus.DRAINING) {
      findings.add(
          Kind.NODE_STOPPING,
          nodeId,
          isBroker
              ? "stopping after a signal, or drained for a while because it is too slow."
              : "stopping after a signal.",
          "Start it again once it has exited. If it keeps running, check its share of the processors.");
    }
  }

  private void checkReporting(NodeMetadata node) {
    String nodeId = node.info().nodeId();
    if (node.status() != NodeStatus.DOWN && report.findCondition(nodeId).isEmpty()) {
      findings.add(
          Kind.NODE_NOT_REPORTING,
          nodeId,
          "does not report to the leading controller, so its problems are unknown.",
          "If this lasts, check the network between them, and the node's list of controllers.");
    }
  }

  private void checkDrain(String nodeId, boolean isBroker) {
    int streamCount = metadata.getStreamsOn(nodeId).size();
    if (streamCount == 0) {
      findings.add(
          Kind.NODE_DRAINED,
          nodeId,
          "drained.",
          "Run `orderbus node undrain NODE` to use it again, or stop it and run `orderbus node remove NODE`.");
    } else if (isBroker) {
      findings.add(
          Kind.NODE_DRAINING,
          nodeId,
          "waits for other brokers to take over %d streams.".formatted(streamCount),
          "If this lasts, start another broker.");
    } else {
      findings.add(
          Kind.NODE_DRAINING,
          nodeId,
          "waits for %d streams to roll to other targets and to be offloaded."
              .formatted(streamCount),
          "If this lasts, check the object store, and that two zones have another target.");
    }
  }

  private void checkCondition(NodeCondition condition) {
    String nodeId = condition.nodeId();
    if (metadata.findNode(nodeId).filter(node -> node.status() != NodeStatus.DOWN).isEmpty()) {
      return;
    }
    if (condition.full()) {
      findings.add(
          Kind.TARGET_FULL,
          nodeId,
          "only the reserve of space is left.",
          "Check the object store, the free space of spill_directory, and spill_limit.");
    }
    if (!condition.objectStoreError().isEmpty()) {
      findings.add(
          Kind.OBJECT_STORE_FAILING,
          nodeId,
          "cannot offload to the object store: " + condition.objectStoreError(),
          "Restore the object store, or correct the broker's object_store settings, before the targets are full. Offload then resumes by itself.");
    }
    for (String targetId : condition.unreachableTargetIds()) {
      findings.add(
          Kind.TARGET_UNREACHABLE,
          nodeId,
          "target %s is up, but does not answer this broker's probes.".formatted(targetId),
          "Check the target's disk and log, and the network to it.");
    }
  }
}
