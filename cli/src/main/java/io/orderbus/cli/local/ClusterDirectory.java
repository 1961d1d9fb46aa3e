package io.orderbus.cli.local;

import io.orderbus.cli.local.LocalNode.Kind;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The files of a local cluster: {@code cluster.properties}, {@code bootstrap}, and a directory for
 * each node. The nodes listen on consecutive ports from {@code base_port}, and their HTTP ports
 * follow.
 */
public final class ClusterDirectory {
  static final List<String> ZONES = List.of("a", "b", "c");
  static final int NODE_COUNT = 3 * ZONES.size() + 1;
  private static final int PORT_COUNT = 2 * NODE_COUNT;

  private static final String SETTINGS_FILE = "cluster.properties";
  private static final String FORMAT_VERSION = "1";
  private static final Disk DISK = new LocalDisk();

  private final Path path;
  private final String clusterId;
  private final String secretKey;
  private final int basePort;

  private ClusterDirectory(Path path, String clusterId, String secretKey, int basePort) {
    this.path = path.toAbsolutePath().normalize();
    this.clusterId = clusterId;
    this.secretKey = secretKey;
    this.basePort = basePort;
  }

  /** Opens an existing cluster, whether or not it is running. */
  public static ClusterDirectory open(Path path) throws IOException {
    Path file = path.resolve(SETTINGS_FILE);
    if (!Files.exists(file)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s holds no local cluster; create one with: ./orderbus local start --directory %s"
              .formatted(path, path));
    }
    Properties settings = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      settings.load(reader);
    }
    String clusterId = settings.getProperty("cluster_id");
    String secretKey = settings.getProperty("secret_key");
    String basePort = settings.getProperty("base_port", "");
    if (!FORMAT_VERSION.equals(settings.getProperty("version"))
        || clusterId == null
        || secretKey == null
        || !basePort.matches("[0-9]{1,5}")) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s must have version=%s, cluster_id, secret_key and base_port"
              .formatted(file, FORMAT_VERSION));
    }
    return new ClusterDirectory(path, clusterId, secretKey, Integer.parseInt(basePort));
  }

  /** Waits until no other command changes the cluster in {@code path}. Closing unlocks it. */
  static FileChannel lock(Path path) throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Opens or creates a cluster, and writes each of its files that is missing. */
  public static ClusterDirectory openOrCreate(Path path) throws IOException {
    ClusterDirectory cluster;
    if (Files.exists(path.resolve(SETTINGS_FILE))) {
      cluster = open(path);
    } else {
      // The id is random, so that a cluster refuses the nodes of another one on the same machine.
      String clusterId = "local-" + UUID.randomUUID().toString().substring(0, 8);
      cluster =
          new ClusterDirectory(
              path, clusterId, UUID.randomUUID().toString(), Ports.findFreeRange(PORT_COUNT));
      cluster.writeSettings();
    }
    for (LocalNode node : cluster.getNodes()) {
      if (!Files.exists(node.getConfigFile())) {
        DISK.createDirectories(node.directory());
        writeFile(node.getConfigFile(), ConfigTemplates.formatConfig(cluster, node));
      }
    }
    writeFile(cluster.path.resolve("bootstrap"), cluster.formatBootstrap() + "\n");
    return cluster;
  }

  /** Moves a stopped cluster to free ports. Other edits of its configuration files are kept. */
  ClusterDirectory moveToFreePorts() throws IOException {
    ClusterDirectory moved =
        new ClusterDirectory(path, clusterId, secretKey, Ports.findFreeRange(PORT_COUNT));
    writeFile(getMoveMarkerFile(), "");
    for (LocalNode node : getNodes()) {
      String config = Files.readString(node.getConfigFile());
      for (int index = 0; index < PORT_COUNT; index++) {
        config = config.replace(getAddress(index).toString(), moved.getAddress(index).toString());
      }
      writeFile(node.getConfigFile(), config);
    }
    moved.writeSettings();
    return openOrCreate(path);
  }

  public List<LocalNode> getNodes() {
    List<LocalNode> nodes = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (String zone : kind == Kind.S3 ? List.of("") : ZONES) {
        String name = zone.isEmpty() ? kind.toString() : kind + "-" + zone;
        nodes.add(new LocalNode(name, kind, zone, getAddress(nodes.size()), path.resolve(name)));
      }
    }
    return nodes;
  }

  public List<LocalNode> getNodes(Kind kind) {
    return getNodes().stream().filter(node -> node.kind() == kind).toList();
  }

  /** Returns the brokers' addresses, as {@code HOST:PORT,...}. */
  public String formatBootstrap() {
    return getNodes(Kind.BROKER).stream()
        .map(node -> node.address().toString())
        .collect(Collectors.joining(","));
  }

  /** Like {@link #formatBootstrap}, but fails for a stopped cluster: another may have its ports. */
  public String getRunningBootstrap() throws IOException {
    for (LocalNode node : getNodes()) {
      if (node.findProcess().isPresent()) {
        return formatBootstrap();
      }
    }
    throw new CommandException(
        ExitCode.UNAVAILABLE,
        "the cluster is not running; start it with: ./orderbus local start --directory " + path);
  }

  /** Returns the file that exists from a move until the brokers accept the bucket's new port. */
  Path getMoveMarkerFile() {
    return path.resolve("ports-moved");
  }

  String getClusterId() {
    return clusterId;
  }

  String getSecretKey() {
    return secretKey;
  }

  /** Returns the {@code http_listen} of a new configuration file. */
  Address getInitialHttpAddress(LocalNode node) {
    return new Address(Ports.HOST, node.address().port() + NODE_COUNT);
  }

  private Address getAddress(int nodeIndex) {
    return new Address(Ports.HOST, basePort + nodeIndex);
  }

  private void writeSettings() throws IOException {
    writeFile(
        path.resolve(SETTINGS_FILE),
        """
        version=%s
        cluster_id=%s
        secret_key=%s
        base_port=%s
        """
            .formatted(FORMAT_VERSION, clusterId, secretKey, basePort));
  }

  private static void writeFile(Path file, String text) throws IOException {
    DISK.replaceFile(file, StandardCharsets.UTF_8.encode(text));
  }
}
