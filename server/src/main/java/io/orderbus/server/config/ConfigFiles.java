package io.orderbus.server.config;

import io.orderbus.archive.s3.S3Config;
import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.process.CommandException;
import io.orderbus.storage.StorageConfig;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of docs/configuration.md. An invalid file causes a {@link CommandException} that
 * names it. With a {@code nodeId}, the file is a cluster file; with null, it is one node's.
 */
public final class ConfigFiles {
  private static final List<String> NODE_KEYS =
      List.of(
          "cluster_id",
          "node_id",
          "zone",
          "listen",
          "advertise",
          HttpConfig.LISTEN_KEY,
          "controllers",
          "failure_timeout");
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::", "[::]");

  /** The contents of a broker's file. */
  public record BrokerFile(BrokerConfig broker, S3Config objectStore) {}

  /** What a command needs to use a cluster's bucket. */
  public record BucketFile(String clusterId, S3Config objectStore) {}

  private ConfigFiles() {}

  /** Reads a broker's file or a cluster file, and ignores all keys but the two that it returns. */
  public static BucketFile readBucket(Path file) {
    ConfigSection root = ConfigSection.read(file);
    ConfigSection broker = root.getKeys().contains("broker") ? root.getSection("broker") : root;
    if (!broker.getKeys().contains("object_store") && broker.getKeys().contains("nodes")) {
      ConfigSection nodes = broker.getSection("nodes");
      broker = nodes.getKeys().stream().findFirst().map(nodes::getSection).orElse(broker);
    }
    try {
      return new BucketFile(
          Limits.checkName("cluster_id", root.getString("cluster_id")),
          parseObjectStore(broker.getSection("object_store")));
    } catch (IllegalArgumentException e) {
      throw root.createError(CommandException.formatMessage(e));
    }
  }

  /** Returns the ids that a cluster file lists for {@code role}. */
  public static List<String> readNodeIds(Path file, Role role) {
    return List.copyOf(
        ConfigSection.read(file)
            .getSection(role.formatName())
            .getSection(ClusterFile.NODES)
            .getKeys());
  }

  /** Returns the controllers' data directories in a cluster file, and none for a node's file. */
  public static List<Path> readControllerDirectories(Path file) {
    if (!ConfigSection.read(file).getKeys().contains("controller")) {
      return List.of();
    }
    return readNodeIds(file, Role.CONTROLLER).stream()
        .map(nodeId -> readController(file, nodeId).dataDirectory().toAbsolutePath().normalize())
        .distinct()
        .toList();
  }

  public static ControllerConfig readController(Path file, @Nullable String nodeId) {
    return readFile(
        file,
        nodeId,
        "controller",
        List.of("data_directory"),
        root ->
            new ControllerConfig(
                parseNode(root), root.getValue("data_directory", root::resolvePath)));
  }

  public static StorageConfig readStorage(Path file, @Nullable String nodeId) {
    return readFile(
        file,
        nodeId,
        "storage",
        List.of("data_directory", "wal_size", "spill_directory", "spill_limit"),
        ConfigFiles::parseStorage);
  }

  public static BrokerFile readBroker(Path file, @Nullable String nodeId) {
    return readFile(
        file,
        nodeId,
        "broker",
        List.of("cache_size", "object_store", "primary"),
        root ->
            new BrokerFile(
                new BrokerConfig(
                    parseNode(root),
                    root.findValue("cache_size", Units::parseBytes)
                        .orElse(BrokerConfig.DEFAULT_CACHE_BYTES),
                    BrokerTuning.DEFAULT,
                    root.getList("primary", Address::parse)),
                parseObjectStore(root.getSection("object_store"))));
  }

  /** Returns whether a listener at {@code address} binds every interface. */
  public static boolean isWildcard(Address address) {
    return WILDCARD_HOSTS.contains(address.host());
  }

  private static <T> T readFile(
      Path file,
      @Nullable String nodeId,
      String role,
      List<String> roleKeys,
      Function<ConfigSection, T> parser) {
    ConfigSection root = ConfigSection.read(file);
    if (nodeId != null) {
      root = ClusterFile.selectNode(root, role, roleKeys, nodeId);
    } else if (root.getKeys().contains(role)) {
      throw root.createError("this is a cluster file, so --node is required");
    }
    root.checkKeys(
        Stream.of(NODE_KEYS, SecurityConfig.KEYS, roleKeys).flatMap(List::stream).toList());
    try {
      return parser.apply(root);
    } catch (IllegalArgumentException e) {
      throw root.createError(CommandException.formatMessage(e));
    }
  }

  static Address parseAdvertisedAddress(ConfigSection root) {
    Address listen = root.getValue("listen", Address::parse);
    Address advertise = root.findValue("advertise", Address::parse).orElse(listen);
    if (isWildcard(advertise)) {
      throw root.createError(
          "other nodes cannot connect to %s; set advertise to this node's HOST:PORT"
              .formatted(advertise));
    }
    return advertise;
  }

  private static NodeConfig parseNode(ConfigSection root) {
    return new NodeConfig(
        root.getString("cluster_id"),
        root.getString("node_id"),
        root.getString("zone"),
        root.getValue("listen", Address::parse),
        parseAdvertisedAddress(root),
        parseControllers(root.getSection("controllers")),
        root.findValue("failure_timeout", Units::parseDuration)
            .orElse(NodeConfig.DEFAULT_FAILURE_TIMEOUT));
  }

  private static Map<String, Address> parseControllers(ConfigSection section) {
    Map<String, Address> controllers = new TreeMap<>();
    for (String nodeId : section.getKeys()) {
      Address address = section.getValue(nodeId, Address::parse);
      if (controllers.containsValue(address)) {
        throw section.createError("two controllers have the address " + address);
      }
      controllers.put(nodeId, address);
    }
    return controllers;
  }

  private static StorageConfig parseStorage(ConfigSection root) {
    Path dataDirectory = root.getValue("data_directory", root::resolvePath);
    return new StorageConfig(
        parseNode(root),
        dataDirectory,
        root.findValue("wal_size", Units::parseBytes).orElse(StorageConfig.DEFAULT_WAL_BYTES),
        root.findValue("spill_directory", root::resolvePath)
            .orElse(dataDirectory.resolve(StorageConfig.DEFAULT_SPILL_DIRECTORY)),
        root.findValue("spill_limit", Units::parseBytes).orElse(StorageConfig.NO_SPILL_LIMIT));
  }

  private static S3Config parseObjectStore(ConfigSection section) {
    section.checkKeys(
        List.of("bucket", "region", "endpoint", "access_key", "secret_key", "kms_key_id"));
    return new S3Config(
        section.getString("bucket"),
        section.getString("region"),
        section.findValue("endpoint", ConfigFiles::parseUrl).orElse(null),
        section.findValue("access_key", Function.identity()).orElse(null),
        section.findValue("secret_key", Function.identity()).orElse(null),
        section.findValue("kms_key_id", Function.identity()).orElse(null));
  }

  /** The message of {@link URI#create} would quote {@code text}, which may hold a password. */
  private static URI parseUrl(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("not a valid URL: " + e.getReason(), e);
    }
  }
}
