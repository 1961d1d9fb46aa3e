package io.orderbus.cli.security;

import io.orderbus.cli.console.Output;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.HttpConfig;
import io.orderbus.server.security.NodeSecurity;
import java.nio.file.Path;
import java.util.List;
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

  @Mixin Output output;

  @Override
  public void run() {
    Path file = directory.resolve(InitCommand.CLUSTER_FILE);
    List<NodeConfig> controllers =
        readNodes(file, Role.CONTROLLER, id -> ConfigFiles.readController(file, id).node());
    List<NodeConfig> targets =
        readNodes(file, Role.STORAGE, id -> ConfigFiles.readStorage(file, id).node());
    List<NodeConfig> brokers =
        readNodes(file, Role.BROKER, id -> ConfigFiles.readBroker(file, id).broker().node());
    ZoneLayout.checkZones(controllers, targets, brokers);
    List<NodeConfig> nodes =
        Stream.of(controllers, targets, brokers).flatMap(List::stream).toList();
    output.printResult(
        new Result(file.toString(), nodes.stream().map(NodeConfig::nodeId).toList()),
        "the files of all %d nodes in %s are valid".formatted(nodes.size(), file));
  }

  private static List<NodeConfig> readNodes(
      Path file, Role role, Function<String, NodeConfig> reader) {
    return ConfigFiles.readNodeIds(file, role).stream()
        .map(nodeId -> checkNode(file, role, reader.apply(nodeId)))
        .toList();
  }

  private static NodeConfig checkNode(Path file, Role role, NodeConfig node) {
    try (NodeSecurity security = NodeSecurity.open(file, role, node)) {
      HttpConfig.findListenAddress(file, role, node.nodeId())
          .ifPresent(address -> security.checkListenAddress("http_listen", address));
    }
    return node;
  }
}
