package io.orderbus.cli.security;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.server.config.ConfigFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * The ports and directories that the nodes of a cluster file use. Adding one that is in use throws
 * {@link IllegalArgumentException}. No name is resolved, so two names count as two hosts.
 */
final class HostResources {
  private record Setting<T>(NodeConfig node, String key, T value) {
    boolean sharesHost(Setting<?> other) {
      String host = node.advertise().host();
      String otherHost = other.node.advertise().host();
      return host.equalsIgnoreCase(otherHost)
          || (ZoneLayout.isLoopback(host) && ZoneLayout.isLoopback(otherHost));
    }

    @Override
    public String toString() {
      return "%s=%s of %s".formatted(key, value, node.nodeId());
    }
  }

  private final List<Setting<Address>> advertisedAddresses = new ArrayList<>();
  private final List<Setting<Address>> listenAddresses = new ArrayList<>();
  private final List<Setting<Path>> directories = new ArrayList<>();

  void addNode(NodeConfig node) {
    addListenAddress(node, "listen", node.listen());
    addSetting(
        advertisedAddresses,
        new Setting<>(node, "advertise", node.advertise()),
        (first, second) -> first.value.equals(second.value),
        "are the same address");
  }

  void addListenAddress(NodeConfig node, String key, Address address) {
    // A node that advertises another port is behind a port mapping, and has ports of its own.
    boolean isMapped = node.listen().port() != node.advertise().port();
    boolean namesHost = !ConfigFiles.isWildcard(address) && !ZoneLayout.isLoopback(address.host());
    addSetting(
        listenAddresses,
        new Setting<>(node, key, address),
        (first, second) ->
            (isMapped
                    ? first.node.equals(node)
                    : first.sharesHost(second) || (namesHost && first.value.equals(address)))
                && isOverlapping(first.value, second.value),
        "use the same port of one host");
  }

  void addDirectory(NodeConfig node, String key, Path directory) {
    addSetting(
        directories,
        new Setting<>(node, key, directory),
        (first, second) ->
            !first.node.equals(node) && first.sharesHost(second) && first.value.equals(directory),
        "are the same directory of one host");
  }

  private static boolean isOverlapping(Address first, Address second) {
    return first.port() == second.port()
        && (normalizeHost(first).equalsIgnoreCase(normalizeHost(second))
            || ConfigFiles.isWildcard(first)
            || ConfigFiles.isWildcard(second));
  }

  private static String normalizeHost(Address address) {
    return address.host().equals("localhost") ? "127.0.0.1" : address.host();
  }

  private static <T> void addSetting(
      List<Setting<T>> settings,
      Setting<T> added,
      BiPredicate<Setting<T>, Setting<T>> conflict,
      String description) {
    for (Setting<T> existing : settings) {
      if (conflict.test(existing, added)) {
        throw new IllegalArgumentException("%s and %s %s".formatted(existing, added, description));
      }
    }
    settings.add(added);
  }
}
