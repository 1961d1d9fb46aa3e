package io.orderbus.server.config;

import java.nio.file.Path;
import java.util.List;

/** The top-level keys of a server's file that select TLS; see docs/security.md. */
public sealed interface SecurityConfig {
  List<String> KEYS = List.of("credentials_directory", "rights_file", "allow_plaintext");

  /** Mutual TLS on every port. */
  record Tls(Path credentialsDirectory, Path rightsFile) implements SecurityConfig {}

  /**
   * No TLS, and no rights.
   *
   * @param explicit whether the node may listen on an address other than loopback
   */
  record Plaintext(boolean explicit) implements SecurityConfig {}

  /** Reads a node's file or a cluster file. */
  static SecurityConfig read(Path file, String nodeId) {
    ConfigSection root = ConfigSection.read(file);
    boolean allowsPlaintext = root.getFlag("allow_plaintext");
    if (!root.getKeys().contains("credentials_directory")) {
      if (root.getKeys().contains("rights_file")) {
        throw root.createError("rights_file requires credentials_directory");
      }
      return new Plaintext(allowsPlaintext);
    }
    if (allowsPlaintext) {
      throw root.createError("set credentials_directory or allow_plaintext, not both");
    }
    return new Tls(
        root.getValue(
            "credentials_directory", path -> root.resolvePath(path.replace("{node_id}", nodeId))),
        root.getValue("rights_file", root::resolvePath));
  }
}
