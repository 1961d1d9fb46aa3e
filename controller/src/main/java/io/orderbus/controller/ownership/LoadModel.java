package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The load of every broker and target. A stream's owner determines its followers and its ensemble,
 * through {@link Placement}, so the choice of an owner adds the stream's weight to up to six nodes.
 */
final class LoadModel {
  /** An owner sends each entry to three targets. A follower or target sends it about once. */
  private static final int OWNER_FACTOR = 3;

  /** The load of one node, and the part of it that comes from streams that it owns. */
  private static final class NodeLoad {
    double total;
    double owned;
  }

  private final ClusterMetadata metadata;
  private final ClusterHealth health;
  private final Map<String, NodeLoad> loadsByNodeId = new HashMap<>();
  private final Map<String, Double> ownedWeightsByZone = new HashMap<>();

  /** For each owner: the nodes that its streams load, and by what multiple of their weight. */
  private final Map<String, Map<NodeLoad, Integer>> factorsByOwnerId = new HashMap<>();

  LoadModel(ClusterMetadata metadata, ClusterHealth health) {
    this.metadata = metadata;
    this.health = health;
  }

  /** Adds a stream of {@code owner}, or removes it if {@code weight} is negative. */
  void addWeight(NodeHealth owner, double weight) {
    getLoad(owner.getNodeId()).owned += weight;
    ownedWeightsByZone.merge(owner.info().zone(), weight, Double::sum);
    getFactors(owner).forEach((load, factor) -> load.total += factor * weight);
  }

  double getOwnedWeight(NodeHealth broker) {
    return getLoad(broker.getNodeId()).owned;
  }

  /** Returns the mean load of the nodes that a stream of {@code owner} would use, by factor. */
  double getMeanLoad(NodeHealth owner) {
    double loadSum = 0;
    int squareSum = 0;
    for (Map.Entry<NodeLoad, Integer> entry : getFactors(owner).entrySet()) {
      loadSum += entry.getValue() * entry.getKey().total;
      squareSum += entry.getValue() * entry.getValue();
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
    Map<NodeLoad, Integer> sourceFactors = getFactors(source);
    Map<NodeLoad, Integer> destinationFactors = getFactors(destination);
    double loadSum = 0;
    int squareSum = 0;
    for (Map.Entry<NodeLoad, Integer> entry : sourceFactors.entrySet()) {
      int change = entry.getValue() - destinationFactors.getOrDefault(entry.getKey(), 0);
      loadSum += change * entry.getKey().total;
      squareSum += change * change;
    }
    for (Map.Entry<NodeLoad, Integer> entry : destinationFactors.entrySet()) {
      if (!sourceFactors.containsKey(entry.getKey())) {
        loadSum -= entry.getValue() * entry.getKey().total;
        squareSum += entry.getValue() * entry.getValue();
      }
    }
    return loadSum / squareSum;
  }

  /**
   * Returns the multiple of a stream's weight that its move adds to {@code node}; negative for a
   * relief.
   */
  int getLoadChange(NodeHealth node, NodeHealth source, NodeHealth destination) {
    NodeLoad load = getLoad(node.getNodeId());
    return getFactors(destination).getOrDefault(load, 0) - getFactors(source).getOrDefault(load, 0);
  }

  boolean isFollower(NodeHealth broker, NodeHealth owner) {
    return getFactors(owner).containsKey(getLoad(broker.getNodeId()));
  }

  private Map<NodeLoad, Integer> getFactors(NodeHealth owner) {
    return factorsByOwnerId.computeIfAbsent(owner.getNodeId(), _ -> computeFactors(owner));
  }

  private Map<NodeLoad, Integer> computeFactors(NodeHealth owner) {
    Map<NodeLoad, Integer> factors = new LinkedHashMap<>();
    factors.put(getLoad(owner.getNodeId()), OWNER_FACTOR);
    for (Role role : new Role[] {Role.BROKER, Role.STORAGE}) {
      for (String zone : Placement.getZones(metadata, role)) {
        if (role == Role.STORAGE || !Objects.equals(zone, owner.info().zone())) {
          findFirstUpNode(role, zone, owner).ifPresent(nodeId -> factors.put(getLoad(nodeId), 1));
        }
      }
    }
    return factors;
  }

  private Optional<String> findFirstUpNode(Role role, String zone, NodeHealth owner) {
    return Placement.rankNodes(metadata, role, zone, owner.getNodeId()).stream()
        .flatMap(node -> health.findNode(node.info().nodeId()).stream())
        .filter(node -> node.status() == NodeStatus.UP)
        .map(NodeHealth::getNodeId)
        .findFirst();
  }

  private NodeLoad getLoad(String nodeId) {
    return loadsByNodeId.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }
}
