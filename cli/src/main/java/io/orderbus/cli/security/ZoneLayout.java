package io.orderbus.cli.security;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Segment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks that the nodes of a cluster file survive the loss of any one zone. */
final class ZoneLayout {
  private ZoneLayout() {}

  /** Throws {@link IllegalArgumentException} with the first error. */
  static void checkZones(
      List<NodeConfig> controllers, List<NodeConfig> targets, List<NodeConfig> brokers) {
    Map<String, String> controllerIdsByZone = new TreeMap<>();
    for (NodeConfig controller : controllers) {
      String otherId = controllerIdsByZone.put(controller.zone(), controller.nodeId());
      if (otherId != null) {
        throw new IllegalArgumentException(
            "%s and %s both have zone=%s: each of three zones needs one controller"
                .formatted(otherId, controller.nodeId(), controller.zone()));
      }
    }
    Set<String> zones = controllerIdsByZone.keySet();
    checkNodes("storage targets", targets, zones, Segment.MAX_ENSEMBLE_SIZE);
    checkNodes("brokers", brokers, zones, Segment.QUORUM);
  }

  private static void checkNodes(
      String roleName, List<NodeConfig> nodes, Set<String> clusterZones, int minZoneCount) {
    Set<String> zones = new TreeSet<>();
    for (NodeConfig node : nodes) {
      if (!clusterZones.contains(node.zone())) {
        throw new IllegalArgumentException(
            "%s has zone=%s, which is not one of the controllers' zones %s"
                .formatted(node.nodeId(), node.zone(), clusterZones));
      }
      zones.add(node.zone());
    }
    if (zones.size() < minZoneCount) {
      throw new IllegalArgumentException(
          "the %s are in the zones %s: surviving the loss of a zone takes %d"
              .formatted(roleName, zones, minZoneCount));
    }
  }
}
