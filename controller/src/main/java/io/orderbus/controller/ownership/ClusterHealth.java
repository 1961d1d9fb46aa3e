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
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that follow from the controllers' current reports. They depend on no order of
 * events, so a delayed heartbeat has no lasting effect.
 */
final class ClusterHealth {
  private static final int SUSPICIONS_FOR_DOWN = 2;

  /** What the reports say about one run of a node. */
  private static final class Evidence {
    final BitSet hearingReportIndexes = new BitSet();
    @Nullable Observation newest;
    boolean draining;
  }

  /** The targets that some brokers reach. Normally all brokers share one. */
  private record Reach(Set<String> targetIds, long zoneCount) {}

  private final List<HealthReport> reports;
  private final Predicate<NodeInfo> isSlow;

  /** Equal lists are normally identical, since {@link TargetLists} interns them. */
  private final IdentityHashMap<List<String>, Reach> reachesByTargetIds = new IdentityHashMap<>();

  private final ClusterMetadata metadata;
  private final Map<NodeInfo, Evidence> evidenceByRun = new LinkedHashMap<>();
  private final Map<String, NodeHealth> nodesById = new HashMap<>();
  private final List<NodeHealth> nodes;
  private final List<NodeHealth> upBrokers;
  private final List<NodeHealth> healthyBrokers;
  private final Set<NodeHealth> healthyBrokerSet;

  ClusterHealth(ClusterMetadata metadata, List<HealthReport> reports, Predicate<NodeInfo> isSlow) {
    this.isSlow = isSlow;
    this.reports = reports;
    this.metadata = metadata;
    for (int index = 0; index < reports.size(); index++) {
      for (Observation observation : reports.get(index).observations()) {
        addEvidence(index, observation);
      }
    }
    Set<String> nodeIds = new LinkedHashSet<>();
    for (NodeMetadata node : metadata.getNodes()) {
      nodeIds.add(node.info().nodeId());
      nodesById.put(node.info().nodeId(), evaluateRun(node.info(), node.status()));
    }
    // Boot ids have no order. So the registered run stays while it is alive, and any other live run
    // replaces it once it is not.
    for (NodeInfo run : evidenceByRun.keySet()) {
      if (findNode(run.nodeId()).filter(ClusterHealth::isAlive).isEmpty()) {
        NodeHealth candidate = evaluateRun(run, NodeStatus.DOWN);
        if (isAlive(candidate) && ZoneAdmission.findRefusal(metadata, run).isEmpty()) {
          nodeIds.add(run.nodeId());
          nodesById.put(run.nodeId(), candidate);
        }
      }
    }
    BrokerReachability.findUnreachableBrokers(nodesById.values())
        .forEach(broker -> nodesById.put(broker.getNodeId(), broker.asUnreachable()));
    nodes = nodeIds.stream().sorted().map(nodeId -> findNode(nodeId).orElseThrow()).toList();
    upBrokers =
        nodes.stream()
            .filter(node -> node.info().role() == Role.BROKER && node.status() == NodeStatus.UP)
            .toList();
    healthyBrokers =
        upBrokers.stream().filter(broker -> getReach(broker).zoneCount >= Segment.QUORUM).toList();
    healthyBrokerSet = new LinkedHashSet<>(healthyBrokers);
  }

  /** Returns every node that is registered or should be, ordered by node id. */
  List<NodeHealth> getNodes() {
    return nodes;
  }

  /** Returns the number of controllers that contributed a report. */
  int getReportCount() {
    return reports.size();
  }

  Optional<NodeHealth> findNode(String nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  /** Returns the run of {@code nodeId} with {@code bootId}, if it is UP. */
  Optional<NodeHealth> findUpRun(String nodeId, long bootId) {
    return findNode(nodeId)
        .filter(node -> node.status() == NodeStatus.UP && node.info().bootId() == bootId);
  }

  List<NodeHealth> getUpBrokers() {
    return upBrokers;
  }

  /** Returns the brokers that could commit to a new segment. */
  List<NodeHealth> getHealthyBrokers() {
    return healthyBrokers;
  }

  boolean reachesAsManyZones(NodeHealth broker, NodeHealth other) {
    return getReach(broker).zoneCount >= getReach(other).zoneCount;
  }

  /** Returns whether {@code broker} reaches enough of the stream's open ensemble for a takeover. */
  boolean canFence(NodeHealth broker, StreamMetadata stream) {
    return canFence(
        getReach(broker), stream.findOpenSegment().map(Segment::ensemble).orElse(List.of()));
  }

  /** Returns the healthy brokers that reach enough of {@code ensemble}, ordered by node id. */
  Set<NodeHealth> findFencingBrokers(List<Member> ensemble) {
    IdentityHashMap<Reach, Boolean> resultsByReach = new IdentityHashMap<>();
    Predicate<Reach> canFence =
        reach -> resultsByReach.computeIfAbsent(reach, _ -> canFence(reach, ensemble));
    return reachesByTargetIds.values().stream().allMatch(canFence)
        ? healthyBrokerSet
        : healthyBrokers.stream()
            .filter(broker -> canFence.test(getReach(broker)))
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private Reach getReach(NodeHealth broker) {
    return reachesByTargetIds.computeIfAbsent(
        broker.heartbeat().map(Heartbeat::reachableTargetIds).orElse(List.of()),
        targetIds -> new Reach(new HashSet<>(targetIds), countZones(targetIds)));
  }

  private long countZones(List<String> targetIds) {
    Set<String> zones = new HashSet<>();
    for (String targetId : targetIds) {
      NodeHealth target = nodesById.get(targetId);
      if (target != null && target.status() != NodeStatus.DOWN) {
        zones.add(target.info().zone());
      }
    }
    return zones.size();
  }

  private boolean canFence(Reach reach, List<Member> ensemble) {
    List<FenceEvidence> evidence =
        ensemble.stream().map(member -> predictEvidence(member, reach.targetIds)).toList();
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

  private FenceEvidence predictEvidence(Member member, Set<String> reachableTargetIds) {
    if (!reachableTargetIds.contains(member.targetId())) {
      return metadata.isLost(member.targetId()) ? FenceEvidence.DAMAGED : FenceEvidence.SILENT;
    }
    return findNode(member.targetId())
            .filter(target -> target.info().bootId() == member.bootId())
            .isPresent()
        ? FenceEvidence.AUTHORITATIVE
        : FenceEvidence.RESTARTED;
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
      status =
          evidence.draining || isDrained(run) || isSlow.test(run)
              ? NodeStatus.DRAINING
              : NodeStatus.UP;
    }
    return new NodeHealth(
        run,
        status,
        Optional.ofNullable(evidence.newest).map(Observation::heartbeat),
        /* unreachable= */ false);
  }
}
