package io.orderbus.server.config;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the settings of one node from a file that lists all nodes; see docs/configuration.md. */
final class ClusterFile {
  static final String NODES = "nodes";
  private static final List<String> ROLES = List.of("controller", "storage", "broker");
  private static final List<String> ADDRESS_KEYS =
      List.of("zone", "listen", "advertise", HttpConfig.LISTEN_KEY);

  private ClusterFile() {}

  /** Returns the section that the node's own file would have. A node's keys override its role's. */
  static ConfigSection selectNode(
      ConfigSection root, String role, List<String> roleKeys, String nodeId) {
    root.checkKeys(
        concatenateKeys(
            concatenateKeys(List.of("cluster_id", "failure_timeout"), SecurityConfig.KEYS), ROLES));
    // The merged section would report it as a missing key of the node.
    String _ = root.getString("cluster_id");
    checkUniqueIds(root);
    ConfigSection roleSection = root.getSection(role);
    roleSection.checkKeys(concatenateKeys(List.of(NODES), roleKeys));
    ConfigSection nodes = roleSection.getSection(NODES);
    if (!nodes.getKeys().contains(nodeId)) {
      throw root.createError(
          "--node %s is not in %s.nodes; expected one of: %s"
              .formatted(nodeId, role, String.join(", ", nodes.getKeys())));
    }
    ConfigSection node = nodes.getSection(nodeId);
    node.checkKeys(concatenateKeys(ADDRESS_KEYS, roleKeys));

    ConfigSection merged = root.createEmptySection("%s.nodes.%s.".formatted(role, nodeId));
    merged.copyEntries(roleSection, List.of(NODES));
    merged.copyEntries(node, List.of());
    merged.copyEntries(root, ROLES);
    merged.putValue("node_id", nodeId);
    merged.putSection("controllers", getControllerAddresses(root));
    return merged;
  }

  private static void checkUniqueIds(ConfigSection root) {
    Set<String> nodeIds = new HashSet<>();
    for (String role : ROLES) {
      for (String nodeId : root.getSection(role).getSection(NODES).getKeys()) {
        if (!nodeIds.add(nodeId)) {
          throw root.createError("two nodes have the id " + nodeId);
        }
      }
    }
  }

  private static Map<String, String> getControllerAddresses(ConfigSection root) {
    ConfigSection nodes = root.getSection("controller").getSection(NODES);
    Map<String, String> addresses = new LinkedHashMap<>();
    for (String nodeId : nodes.getKeys()) {
      addresses.put(
          nodeId, ConfigFiles.parseAdvertisedAddress(nodes.getSection(nodeId)).toString());
    }
    return addresses;
  }

  private static List<String> concatenateKeys(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
