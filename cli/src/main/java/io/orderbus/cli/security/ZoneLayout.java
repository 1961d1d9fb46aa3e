package io.orderbus.cli.security;

import io.netty.util.NetUtil;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Segment;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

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
    checkHosts(
        Stream.of(controllers, targets, brokers).flatMap(List::stream).toList(),
        NodeConfig::zone,
        NodeConfig::advertise);
  }

  /** Requires that no two zones share a host, unless all nodes are on loopback. */
  static <N> void checkHosts(
      List<N> nodes, Function<N, String> getZone, Function<N, Address> getAddress) {
    Map<String, String> zonesByHost = new HashMap<>();
    for (N node : nodes) {
      String host = getAddress.apply(node).host();
      String firstHost = getAddress.apply(nodes.getFirst()).host();
      if (isLoopback(host) != isLoopback(firstHost)) {
        throw new IllegalArgumentException(
            "the nodes at %s and %s cannot both be reached: only one host is a loopback address"
                .formatted(firstHost, host));
      }
      String zone = getZone.apply(node);
      String firstZone = zonesByHost.computeIfAbsent(host, _ -> zone);
      if (!firstZone.equals(zone) && !isLoopback(host)) {
        throw new IllegalArgumentException(
            "the zones %s and %s share the host %s, so its loss would take both"
                .formatted(firstZone, zone, host));
      }
    }
  }

  /** Resolves no name. */
  static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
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
