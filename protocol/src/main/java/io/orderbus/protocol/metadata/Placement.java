package io.orderbus.protocol.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes serve an owner's streams. The n-th broker of a zone works with the n-th broker and
 * one target of every zone, so that its streams share connections, system calls and syncs. These
 * nodes are the n-th group, and {@link TargetAssignment} selects its targets.
 */
public final class Placement {
  private Placement() {}

  /** Returns those of the cluster's zones that have a node of {@code role}, in order. */
  public static List<String> getZones(ClusterMetadata metadata, Role role) {
    Set<String> clusterZones = metadata.getZones();
    return metadata.getNodesByZone(role).keySet().stream()
        .filter(zone -> clusterZones.isEmpty() || clusterZones.contains(zone))
        .toList();
  }

  /**
   * Returns the nodes of {@code role} in {@code zone}, of any status, best first for the streams
   * that {@code ownerId} owns.
   */
  public static List<NodeMetadata> rankNodes(
      ClusterMetadata metadata, Role role, String zone, String ownerId) {
    List<NodeMetadata> nodes = new ArrayList<>(metadata.getZoneNodes(role, zone));
    NodeMetadata owner = metadata.findNode(ownerId).orElse(null);
    if (owner != null && owner.info().role() == Role.BROKER && nodes.size() > 1) {
      String ownerZone = owner.info().zone();
      int groupIndex = findIndex(metadata.getZoneNodes(Role.BROKER, ownerZone), owner);
      if (role == Role.STORAGE) {
        TargetAssignment assignment = metadata.getTargetAssignment(zone);
        nodes = new ArrayList<>(assignment.getOrderedTargets());
        Collections.rotate(nodes, -findIndex(nodes, assignment.getTarget(groupIndex)));
      } else {
        Collections.rotate(nodes, -groupIndex);
      }
      // The owners that share a node have different substitutes, which divide its load if it fails.
      Collections.rotate(
          nodes.subList(1, nodes.size()), -getZones(metadata, Role.BROKER).indexOf(ownerZone));
    }
    return nodes;
  }

  /**
   * Returns the brokers of {@code zone}, of any status, that may copy the streams of {@code
   * ownerId} without having clients: the broker of the owner's group, and then the spare ones. A
   * broker is spare if no other zone has a broker of its group. Any other substitute would copy the
   * streams of two groups.
   */
  public static List<NodeMetadata> listGroupBrokers(
      ClusterMetadata metadata, String zone, String ownerId) {
    int groupCount =
        getZones(metadata, Role.BROKER).stream()
            .filter(other -> !other.equals(zone))
            .mapToInt(other -> metadata.getZoneNodes(Role.BROKER, other).size())
            .max()
            .orElse(0);
    List<NodeMetadata> zoneBrokers = metadata.getZoneNodes(Role.BROKER, zone);
    List<NodeMetadata> spares =
        zoneBrokers.subList(Math.min(groupCount, zoneBrokers.size()), zoneBrokers.size());
    List<NodeMetadata> ranked = rankNodes(metadata, Role.BROKER, zone, ownerId);
    return IntStream.range(0, ranked.size())
        .filter(index -> index == 0 || findIndex(spares, ranked.get(index)) >= 0)
        .mapToObj(ranked::get)
        .toList();
  }

  /**
   * Returns the broker that should serve the clients of {@code zone}: the owner in its own zone,
   * and a follower in the others. Without one, they use the group's brokers in the other zones.
   */
  public static Optional<NodeInfo> findServingBroker(
      ClusterMetadata metadata, StreamMetadata stream, String zone) {
    return findServingBroker(metadata, stream.ownerId(), zone);
  }

  /** The same for all streams of {@code ownerId}. */
  public static Optional<NodeInfo> findServingBroker(
      ClusterMetadata metadata, String ownerId, String zone) {
    return listGroupBrokers(metadata, zone, ownerId).stream()
        .filter(node -> node.status() == NodeStatus.UP)
        .map(NodeMetadata::info)
        .findFirst();
  }

  /**
   * A record's generated {@code equals} is slow in a controller, which has only the C1 compiler.
   */
  private static int findIndex(List<NodeMetadata> nodes, NodeMetadata node) {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).info().equals(node.info())) {
        return index;
      }
    }
    return -1;
  }
}
