package io.orderbus.server.config;

import io.orderbus.node.access.ClientRights;
import io.orderbus.node.access.NamePattern;
import io.orderbus.protocol.Limits;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The YAML file that lists the rights of each client; see docs/security.md. */
public final class RightsFile {
  private RightsFile() {}

  /** Returns the rights by client name. Fails like {@link ConfigFiles}. */
  public static Map<String, ClientRights> read(Path file) {
    ConfigSection root = ConfigSection.read(file);
    Map<String, ClientRights> rightsByClient = new LinkedHashMap<>();
    for (String name : root.getKeys()) {
      try {
        Limits.checkName("a client name", name);
      } catch (IllegalArgumentException e) {
        throw root.createError(String.valueOf(e.getMessage()));
      }
      ConfigSection client = root.getSection(name);
      client.checkKeys(List.of("append", "read", "administer", "monitor"));
      rightsByClient.put(
          name,
          new ClientRights(
              client.getList("append", ClientRights.Append::parse),
              client.getList("read", NamePattern::new),
              client.getList("administer", NamePattern::new),
              client.getFlag("monitor")));
    }
    return rightsByClient;
  }

  /** Returns the lines of one client. */
  public static String formatClient(String name, ClientRights rights) {
    return name
        + (rights.equals(ClientRights.NONE) ? ": {}\n" : ":\n")
        + formatList("append", rights.append())
        + formatList("read", rights.read())
        + formatList("administer", rights.administer())
        + (rights.monitor() ? "  monitor: true\n" : "");
  }

  private static String formatList(String key, List<?> values) {
    return values.isEmpty()
        ? ""
        : values.stream()
            .map(value -> "\"" + value + "\"")
            .collect(Collectors.joining(", ", "  " + key + ": [", "]\n"));
  }
}
