package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The load of every broker and target. A stream's owner determines its followers and its ensemble,
 * through {@link Placement}, so the choice of an owner adds the stream's weight to up to six nodes.
 * The model serves successive plans, until a node changes.
 */
final class LoadModel {
  /**
   * An owner also orders and uploads each entry, and it or its local target sends three copies. A
   * follower or another target sends about one.
   */
  private static final int OWNER_FACTOR = 3;

  private static final class NodeLoad {
    double total;
  }

  /** The nodes that the streams of one owner load. */
  private static final class Footprint {
    /** The owner is first. */
    final NodeLoad[] loads;

    final List<String> followerIds;
    double ownedWeight;

    Footprint(NodeLoad[] loads, List<String> followerIds) {
      this.loads = loads;
      this.followerIds = followerIds;
    }

    /** Returns the multiple of a stream's weight that it adds to {@code load}. */
    int findFactor(NodeLoad load) {
      for (int index = 0; index < loads.length; index++) {
        if (loads[index] == load) {
          return getFactor(index);
        }
      }
      return 0;
    }
  }

  private final ClusterMetadata metadata;
  private final List<NodeMetadata> registeredNodes;
  private final Set<NodeInfo> upRuns;
  private final Map<String, NodeLoad> loadsByNodeId = new HashMap<>();
  private final Map<String, Double> ownedWeightsByZone = new HashMap<>();
  private final Map<String, Footprint> footprintsByOwnerId = new HashMap<>();
  private final Set<String> upNodeIds;

  LoadModel(ClusterMetadata metadata, ClusterHealth health) {
    this.metadata = metadata;
    this.registeredNodes = List.copyOf(metadata.getNodes());
    this.upRuns = collectUpRuns(health);
    this.upNodeIds = upRuns.stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
  }

  /** Returns whether the nodes are the same as when this model was created. */
  boolean hasCurrentNodes(ClusterHealth health) {
    Iterator<NodeMetadata> previousNodes = registeredNodes.iterator();
    for (NodeMetadata node : metadata.getNodes()) {
      // The placement does not depend on the committed status, which follows that of health.
      if (!previousNodes.hasNext() || !hasSamePlacement(previousNodes.next(), node)) {
        return false;
      }
    }
    return !previousNodes.hasNext() && upRuns.equals(collectUpRuns(health));
  }

  /** Replaces all loads with those of the streams that the brokers of {@code health} own. */
  void resetLoads(ClusterHealth health, StreamIndex streams) {
    loadsByNodeId.values().forEach(load -> load.total = 0);
    footprintsByOwnerId.values().forEach(footprint -> footprint.ownedWeight = 0);
    ownedWeightsByZone.clear();
    health.getUpBrokers().forEach(owner -> addWeight(owner, streams.getOwnedStreams(owner).weight));
  }

  /** Adds a stream of {@code owner}, or removes it if {@code weight} is negative. */
  void addWeight(NodeHealth owner, double weight) {
    Footprint footprint = getFootprint(owner);
    footprint.ownedWeight += weight;
    ownedWeightsByZone.merge(owner.info().zone(), weight, Double::sum);
    for (int index = 0; index < footprint.loads.length; index++) {
      footprint.loads[index].total += getFactor(index) * weight;
    }
  }

  double getBrokerLoad(NodeHealth broker) {
    return getLoad(broker.getNodeId()).total;
  }

  double getOwnedWeight(NodeHealth broker) {
    return getFootprint(broker).ownedWeight;
  }

  /** Returns the mean load of the nodes that a stream of {@code owner} would use, by factor. */
  double getMeanLoad(NodeHealth owner) {
    NodeLoad[] loads = getFootprint(owner).loads;
    double loadSum = 0;
    int squareSum = 0;
    for (int index = 0; index < loads.length; index++) {
      loadSum += getFactor(index) * loads[index].total;
      squareSum += getFactor(index) * getFactor(index);
    }
    return loadSum / squareSum;
  }

  /** Orders brokers by {@link #getMeanLoad}, and then by the weight that their zone owns. */
  Comparator<NodeHealth> getLoadOrder() {
    return Comparator.comparingDouble(this::getMeanLoad)
        .thenComparingDouble(broker -> ownedWeightsByZone.getOrDefault(broker.info().zone(), 0.0));
  }

  /**
   * Returns the weight whose move from {@code source} to another broker, {@code destination},
   * minimizes the sum of the squares of all loads. Any weight below twice this reduces that sum.
   */
  double getIdealTransfer(NodeHealth source, NodeHealth destination) {
    Footprint from = getFootprint(source);
    Footprint to = getFootprint(destination);
    double loadSum = 0;
    int squareSum = 0;
    for (int index = 0; index < from.loads.length; index++) {
      int change = getFactor(index) - to.findFactor(from.loads[index]);
      loadSum += change * from.loads[index].total;
      squareSum += change * change;
    }
    for (int index = 0; index < to.loads.length; index++) {
      if (from.findFactor(to.loads[index]) == 0) {
        loadSum -= getFactor(index) * to.loads[index].total;
        squareSum += getFactor(index) * getFactor(index);
      }
    }
    return loadSum / squareSum;
  }

  /**
   * Returns the multiple of a stream's weight that its move adds to {@code nodeId}; negative for a
   * relief.
   */
  int getLoadChange(String nodeId, NodeHealth source, NodeHealth destination) {
    NodeLoad load = getLoad(nodeId);
    return getFootprint(destination).findFactor(load) - getFootprint(source).findFactor(load);
  }

  /** Returns the other brokers of the group of {@code owner}, of any status. */
  List<String> getFollowerIds(NodeHealth owner) {
    return getFootprint(owner).followerIds;
  }

  private static int getFactor(int footprintIndex) {
    return footprintIndex == 0 ? OWNER_FACTOR : 1;
  }

  private static Set<NodeInfo> collectUpRuns(ClusterHealth health) {
    return health.getNodes().stream()
        .filter(node -> node.status() == NodeStatus.UP)
        .map(NodeHealth::info)
        .collect(Collectors.toSet());
  }

  private static boolean hasSamePlacement(NodeMetadata first, NodeMetadata second) {
    return first.rank() == second.rank() && first.info().equals(second.info());
  }

  private Footprint getFootprint(NodeHealth owner) {
    Footprint footprint = footprintsByOwnerId.get(owner.getNodeId());
    if (footprint == null) {
      footprint = createFootprint(owner);
      footprintsByOwnerId.put(owner.getNodeId(), footprint);
    }
    return footprint;
  }

  /**
   * A failed target has a substitute, and a failed follower only if its zone has a spare broker.
   * Otherwise it keeps its load here, so that its failure and return cause no move.
   */
  private Footprint createFootprint(NodeHealth owner) {
    List<String> followerIds = new ArrayList<>();
    for (String zone : Placement.getZones(metadata, Role.BROKER)) {
      if (!zone.equals(owner.info().zone())) {
        List<String> groupIds =
            toNodeIds(Placement.listGroupBrokers(metadata, zone, owner.getNodeId()));
        followerIds.add(
            groupIds.stream().filter(upNodeIds::contains).findFirst().orElse(groupIds.getFirst()));
      }
    }
    List<String> nodeIds = new ArrayList<>(List.of(owner.getNodeId()));
    nodeIds.addAll(followerIds);
    for (String zone : Placement.getZones(metadata, Role.STORAGE)) {
      toNodeIds(Placement.rankNodes(metadata, Role.STORAGE, zone, owner.getNodeId())).stream()
          .filter(upNodeIds::contains)
          .findFirst()
          .ifPresent(nodeIds::add);
    }
    return new Footprint(nodeIds.stream().map(this::getLoad).toArray(NodeLoad[]::new), followerIds);
  }

  private static List<String> toNodeIds(List<NodeMetadata> nodes) {
    return nodes.stream().map(node -> node.info().nodeId()).toList();
  }

  private NodeLoad getLoad(String nodeId) {
    return loadsByNodeId.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }
}
