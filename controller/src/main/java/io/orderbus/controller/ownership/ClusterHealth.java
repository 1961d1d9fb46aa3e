package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.node.ZoneAdmission;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.FenceEvidence;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that follow from the controllers' current reports. They depend on no order of
 * events, so a delayed heartbeat has no lasting effect.
 */
public final class ClusterHealth {
  private static final int SUSPICIONS_FOR_DOWN = 2;

  /** What the reports say about one run of a node. */
  private static final class Evidence {
    final BitSet hearingReportIndexes = new BitSet();
    @Nullable Observation newest;
    boolean draining;
  }

  private final List<HealthReport> reports;
  private final Map<List<String>, Long> zoneCountsByTargetIds = new HashMap<>();
  private final ClusterMetadata metadata;
  private final Map<NodeInfo, Evidence> evidenceByRun = new LinkedHashMap<>();
  private final Map<String, NodeHealth> nodesById = new TreeMap<>();

  public ClusterHealth(ClusterMetadata metadata, List<HealthReport> reports) {
    this.reports = reports;
    this.metadata = metadata;
    for (int index = 0; index < reports.size(); index++) {
      for (Observation observation : reports.get(index).observations()) {
        addEvidence(index, observation);
      }
    }
    for (NodeMetadata node : metadata.getNodes()) {
      nodesById.put(node.info().nodeId(), evaluateRun(node.info(), node.status()));
    }
    // Boot ids have no order. So the registered run stays while it is alive, and any other live run
    // replaces it once it is not.
    for (NodeInfo run : List.copyOf(evidenceByRun.keySet())) {
      NodeHealth candidate = evaluateRun(run, NodeStatus.DOWN);
      if (isAlive(candidate)
          && findNode(run.nodeId()).filter(ClusterHealth::isAlive).isEmpty()
          && ZoneAdmission.findRefusal(metadata, run).isEmpty()) {
        nodesById.put(run.nodeId(), candidate);
      }
    }
    BrokerReachability.findUnreachableBrokers(getNodes())
        .forEach(broker -> nodesById.put(broker.getNodeId(), broker.asUnreachable()));
  }

  /** Returns every node that is registered or should be, ordered by node id. */
  public Collection<NodeHealth> getNodes() {
    return nodesById.values();
  }

  /** Returns the number of controllers that contributed a report. */
  int getReportCount() {
    return reports.size();
  }

  Optional<NodeHealth> findNode(String nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  List<NodeHealth> getUpBrokers() {
    return getNodes().stream()
        .filter(node -> node.info().role() == Role.BROKER && node.status() == NodeStatus.UP)
        .toList();
  }

  /** Returns the brokers that could commit to a new segment. */
  List<NodeHealth> getHealthyBrokers() {
    return getUpBrokers().stream()
        .filter(broker -> countReachableZones(broker) >= Segment.QUORUM)
        .toList();
  }

  long countReachableZones(NodeHealth broker) {
    return zoneCountsByTargetIds.computeIfAbsent(getReachableTargetIds(broker), this::countZones);
  }

  private long countZones(List<String> targetIds) {
    return targetIds.stream()
        .flatMap(targetId -> findNode(targetId).stream())
        .filter(target -> target.status() != NodeStatus.DOWN)
        .map(target -> target.info().zone())
        .distinct()
        .count();
  }

  /** Returns whether {@code broker} reaches enough of the stream's open ensemble for a takeover. */
  boolean canFence(NodeHealth broker, StreamMetadata stream) {
    List<Member> ensemble = stream.findOpenSegment().map(Segment::ensemble).orElse(List.of());
    List<String> reachableIds = getReachableTargetIds(broker);
    List<FenceEvidence> evidence =
        ensemble.stream().map(member -> predictEvidence(member, reachableIds)).toList();
    // Without a silent member, no broker can do better. The owner then reports or assesses the
    // loss.
    return FenceEvidence.isSufficient(evidence) || !evidence.contains(FenceEvidence.SILENT);
  }

  private boolean isDrained(NodeInfo run) {
    return metadata
        .findNode(run.nodeId())
        .filter(node -> node.mode() == NodeMode.DRAINED)
        .isPresent();
  }

  private FenceEvidence predictEvidence(Member member, List<String> reachableTargetIds) {
    if (!reachableTargetIds.contains(member.targetId())) {
      return metadata.isLost(member.targetId()) ? FenceEvidence.DAMAGED : FenceEvidence.SILENT;
    }
    return findNode(member.targetId())
            .filter(target -> target.info().bootId() == member.bootId())
            .isPresent()
        ? FenceEvidence.AUTHORITATIVE
        : FenceEvidence.RESTARTED;
  }

  private static List<String> getReachableTargetIds(NodeHealth broker) {
    return broker.heartbeat().map(Heartbeat::reachableTargetIds).orElse(List.of());
  }

  private static boolean isAlive(NodeHealth node) {
    return node.status() != NodeStatus.DOWN && node.heartbeat().isPresent();
  }

  private void addEvidence(int reportIndex, Observation observation) {
    Evidence evidence =
        evidenceByRun.computeIfAbsent(observation.heartbeat().node(), _ -> new Evidence());
    evidence.hearingReportIndexes.set(reportIndex);
    evidence.draining |= observation.heartbeat().draining();
    if (evidence.newest == null || observation.ageTicks() < evidence.newest.ageTicks()) {
      evidence.newest = observation;
    }
  }

  /** {@code currentStatus} stays if nobody hears the run and too few controllers suspect it. */
  private NodeHealth evaluateRun(NodeInfo run, NodeStatus currentStatus) {
    Evidence evidence = evidenceByRun.getOrDefault(run, new Evidence());
    int suspicionCount = 0;
    for (int index = 0; index < reports.size(); index++) {
      if (reports.get(index).complete() && !evidence.hearingReportIndexes.get(index)) {
        suspicionCount++;
      }
    }
    NodeStatus status = currentStatus;
    if (suspicionCount >= SUSPICIONS_FOR_DOWN) {
      status = NodeStatus.DOWN;
    } else if (evidence.newest != null) {
      status = evidence.draining || isDrained(run) ? NodeStatus.DRAINING : NodeStatus.UP;
    }
    return new NodeHealth(
        run,
        status,
        Optional.ofNullable(evidence.newest).map(Observation::heartbeat),
        /* unreachable= */ false);
  }
}
