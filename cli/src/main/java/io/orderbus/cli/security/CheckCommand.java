package io.orderbus.cli.security;

import io.orderbus.cli.console.Output;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.BrokerMemory;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.HttpConfig;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.storage.StorageConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads the operator's files as each node does at its start. */
@Command(
    name = "check",
    description = {
      "Check cluster.yaml, rights.yaml and every node's credentials, before you copy them to the"
          + " nodes. Opens no connection.",
      "Exit code 2, with the first error, if a node would refuse them, or the cluster would not survive the loss of a zone."
    },
    footer = "%nExample:%n  ./orderbus cluster check --directory venue")
public final class CheckCommand implements Runnable {
  record Result(String clusterFile, List<String> nodeIds) {}

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = "The directory that cluster init created.")
  Path directory;

  @Option(names = "--standby", description = "Check standby.yaml instead of cluster.yaml.")
  boolean isStandby;

  @Mixin Output output;

  private final HostResources resources = new HostResources();
  private final Set<String> bucketNames = new TreeSet<>();

  @Override
  public void run() {
    Path file = directory.resolve(isStandby ? InitCommand.STANDBY_FILE : InitCommand.CLUSTER_FILE);
    List<NodeConfig> controllers =
        readNodes(
            file, Role.CONTROLLER, id -> checkController(ConfigFiles.readController(file, id)));
    List<NodeConfig> targets =
        readNodes(file, Role.STORAGE, id -> checkTarget(ConfigFiles.readStorage(file, id)));
    List<NodeConfig> brokers =
        readNodes(file, Role.BROKER, id -> checkBroker(ConfigFiles.readBroker(file, id)));
    ZoneLayout.checkZones(controllers, targets, brokers);
    List<NodeConfig> nodes =
        Stream.of(controllers, targets, brokers).flatMap(List::stream).toList();
    output.printResult(
        new Result(file.toString(), nodes.stream().map(NodeConfig::nodeId).toList()),
        "the files of all %d nodes in %s are valid".formatted(nodes.size(), file));
  }

  private List<NodeConfig> readNodes(Path file, Role role, Function<String, NodeConfig> reader) {
    return ConfigFiles.readNodeIds(file, role).stream()
        .map(nodeId -> checkNode(file, role, reader.apply(nodeId)))
        .toList();
  }

  private NodeConfig checkController(ControllerConfig config) {
    resources.addDirectory(config.node(), "data_directory", config.dataDirectory());
    return config.node();
  }

  private NodeConfig checkTarget(StorageConfig config) {
    resources.addDirectory(config.node(), "data_directory", config.dataDirectory());
    resources.addDirectory(config.node(), "spill_directory", config.spillDirectory());
    return config.node();
  }

  private NodeConfig checkBroker(ConfigFiles.BrokerFile config) {
    BrokerMemory.checkJvmLimit(config.broker());
    bucketNames.add(config.objectStore().bucket());
    if (bucketNames.size() > 1) {
      throw new IllegalArgumentException(
          "the brokers differ in object_store.bucket: " + bucketNames);
    }
    return config.broker().node();
  }

  private NodeConfig checkNode(Path file, Role role, NodeConfig node) {
    resources.addNode(node);
    try (NodeSecurity security = NodeSecurity.open(file, role, node)) {
      HttpConfig.findListenAddress(file, role, node.nodeId())
          .ifPresent(
              address -> {
                security.checkListenAddress("http_listen", address);
                resources.addListenAddress(node, "http_listen", address);
              });
    }
    return node;
  }
}
