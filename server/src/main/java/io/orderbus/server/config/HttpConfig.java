package io.orderbus.server.config;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The key that enables a server's HTTP port; see docs/monitoring.md. */
public final class HttpConfig {
  static final String LISTEN_KEY = "http_listen";

  private HttpConfig() {}

  /** With a {@code nodeId}, {@code file} is a cluster file; with null, it is one node's. */
  public static Optional<Address> findListenAddress(Path file, Role role, @Nullable String nodeId) {
    ConfigSection section = ConfigSection.read(file);
    if (nodeId != null) {
      section =
          section.getSection(role.formatName()).getSection(ClusterFile.NODES).getSection(nodeId);
    }
    return section.findValue(LISTEN_KEY, Address::parse);
  }
}
