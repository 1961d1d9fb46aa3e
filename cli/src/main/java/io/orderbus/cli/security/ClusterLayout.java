package io.orderbus.cli.security;

import io.orderbus.archive.s3.S3Config;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.metadata.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** The nodes of a new cluster: one of each role in each zone. */
record ClusterLayout(List<Node> nodes) {
  /** A node, whose HTTP port follows the port of {@code address}. */
  record Node(String nodeId, Role role, String zone, Address address) {}

  private static final List<Role> ROLES = List.of(Role.CONTROLLER, Role.BROKER, Role.STORAGE);
  private static final int PORTS_PER_ROLE = 100;
  private static final int PORTS_PER_NODE = 2;

  /** Parses each zone from {@code NAME=HOST} or {@code NAME=CONTROLLER,BROKER,STORAGE}. */
  static ClusterLayout parse(List<String> zones, int basePort, String nodeIdPrefix) {
    List<Node> nodes = new ArrayList<>();
    Set<Address> usedAddresses = new HashSet<>();
    for (String text : zones) {
      String[] parts = text.split("=", 2);
      String[] hosts = parts[parts.length - 1].split(",", -1);
      if (parts.length != 2 || (hosts.length != 1 && hosts.length != ROLES.size())) {
        throw new IllegalArgumentException(
            "--zone must be NAME=HOST or NAME=CONTROLLER_HOST,BROKER_HOST,STORAGE_HOST: " + text);
      }
      for (int index = 0; index < ROLES.size(); index++) {
        String host = hosts[index % hosts.length];
        toCertifiedHost(host);
        int port = basePort + index * PORTS_PER_ROLE;
        // Zones share a host only in a trial.
        while (!usedAddresses.add(new Address(host, port))) {
          port += PORTS_PER_NODE;
        }
        Role role = ROLES.get(index);
        String zone = Limits.checkName("zone", parts[0]);
        String nodeId = Limits.checkName("node_id", nodeIdPrefix + role.formatName() + "-" + zone);
        nodes.add(new Node(nodeId, role, zone, new Address(host, port)));
      }
    }
    long zoneCount = nodes.stream().map(Node::zone).distinct().count();
    if (zoneCount != NodeConfig.CONTROLLER_COUNT || zoneCount != zones.size()) {
      throw new IllegalArgumentException("give --zone three times, with different names");
    }
    ZoneLayout.checkHosts(nodes, Node::zone, Node::address);
    return new ClusterLayout(List.copyOf(nodes));
  }

  /** Returns a host name or address as a certificate holds it. */
  static String toCertifiedHost(String host) {
    String unbracketedHost = host.replaceFirst("^\\[(.*)]$", "$1");
    if (unbracketedHost.equals("0.0.0.0")
        || unbracketedHost.equals("::")
        || !(IPAddress.isValid(unbracketedHost)
            || unbracketedHost.matches("[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*"))) {
      throw new IllegalArgumentException(
          "\"%s\" is not the name or IP address of a host".formatted(host));
    }
    return unbracketedHost;
  }

  String formatBootstrap() {
    return nodes.stream()
        .filter(node -> node.role == Role.BROKER)
        .map(node -> node.address.toString())
        .collect(Collectors.joining(","));
  }

  /** Returns the cluster file of docs/configuration.md. */
  String formatClusterFile(
      String clusterId, Path dataDirectory, S3Config store, List<Address> primary) {
    return """
        # Every node reads this file; see docs/configuration.md.
        cluster_id: %s
        credentials_directory: "%s/{node_id}"
        rights_file: %s
        controller:
          nodes:
        %sstorage:
          nodes:
        %sbroker:
          object_store:
        %s  nodes:
        %s"""
        .formatted(
            quoteYamlValue(clusterId),
            DeploymentDirectory.CREDENTIALS_DIRECTORY,
            DeploymentDirectory.RIGHTS_FILE,
            formatNodes(Role.CONTROLLER, dataDirectory),
            formatNodes(Role.STORAGE, dataDirectory),
            formatObjectStore(store) + formatPrimary(primary),
            formatNodes(Role.BROKER, dataDirectory));
  }

  private static String formatObjectStore(S3Config store) {
    return formatOptionalKey("endpoint", store.endpoint())
        + formatOptionalKey("region", store.region())
        + formatOptionalKey("bucket", store.bucket())
        + formatOptionalKey("kms_key_id", store.kmsKeyId())
        + formatOptionalKey("access_key", store.accessKey())
        + formatOptionalKey("secret_key", store.secretKey());
  }

  private static String formatPrimary(List<Address> primary) {
    return primary.isEmpty()
        ? ""
        : primary.stream()
            .map(ClusterLayout::quoteYamlValue)
            .collect(Collectors.joining(", ", "  primary: [", "]\n"));
  }

  private static String formatOptionalKey(String key, @Nullable Object value) {
    return value == null ? "" : "    %s: %s\n".formatted(key, quoteYamlValue(value));
  }

  private String formatNodes(Role role, Path dataDirectory) {
    StringBuilder text = new StringBuilder();
    for (Node node : nodes.stream().filter(candidate -> candidate.role == role).toList()) {
      text.append("    ").append(node.nodeId).append(":\n");
      appendKey(text, "zone", node.zone);
      appendKey(text, "listen", node.address);
      appendKey(text, "http_listen", new Address(node.address.host(), node.address.port() + 1));
      if (role != Role.BROKER) {
        appendKey(text, "data_directory", dataDirectory.resolve(node.nodeId));
      }
    }
    return text.toString();
  }

  private static void appendKey(StringBuilder text, String key, Object value) {
    text.append("      ").append(key).append(": ").append(quoteYamlValue(value)).append('\n');
  }

  private static String quoteYamlValue(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
