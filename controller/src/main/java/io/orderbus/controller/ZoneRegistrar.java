package io.orderbus.controller;

import io.orderbus.controller.state.Change;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Records the controllers' zones as the cluster's, if they are distinct and fit the registered
 * nodes. So a zone can be replaced only after its nodes have been removed.
 */
final class ZoneRegistrar {
  private final ClusterMetadata metadata;
  private final Map<String, NodeInfo> controllersById = new TreeMap<>();

  ZoneRegistrar(NodeConfig config, ClusterMetadata metadata) {
    this.metadata = metadata;
    putController(config.nodeId(), config.zone(), config.advertise());
  }

  /** Notes the zone with which a controller runs. */
  void putController(String controllerId, String zone, Address address) {
    controllersById.put(
        controllerId,
        new NodeInfo(
            controllerId, Role.CONTROLLER, zone, address, /* bootId= */ 0, /* diskId= */ 0));
  }

  /** Returns the changes that record the zones, which must share one entry. */
  List<Change> planChanges() {
    Set<String> zones =
        controllersById.values().stream().map(NodeInfo::zone).collect(Collectors.toSet());
    if (zones.size() < NodeConfig.CONTROLLER_COUNT
        || zones.equals(metadata.getZones())
        || !fitsRegisteredNodes(zones)) {
      return List.of();
    }
    return controllersById.values().stream()
        .<Change>map(controller -> new Change.UpdateNode(controller, NodeStatus.UP))
        .toList();
  }

  /** A cluster that has recorded no zones yet can have nodes of a fourth one. */
  private boolean fitsRegisteredNodes(Set<String> zones) {
    return zones.containsAll(metadata.getNodeZones())
        || (metadata.getZones().isEmpty()
            && Placement.getZones(metadata, Role.STORAGE).containsAll(zones));
  }
}
