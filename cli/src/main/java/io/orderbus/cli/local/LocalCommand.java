package io.orderbus.cli.local;

import io.orderbus.cli.console.Output;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = "Run a whole cluster on this machine.",
    footer = "%nExample:%n  ./orderbus local start --directory /tmp/bus")
public final class LocalCommand {
  /** The option that all subcommands have. */
  static final class DirectoryOption {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        required = true,
        description = "Holds the cluster's configuration, data and logs.")
    Path path;
  }

  record NodeStatus(
      String node,
      String role,
      String zone,
      String address,
      String state,
      @Nullable Long pid,
      @Nullable String http) {}

  @Command(
      name = "start",
      description = {
        "Start the nodes that are not running.",
        "Creates the cluster or reopens its data, and returns once it is writable."
      },
      footer = "%nExample:%n  ./orderbus local start --directory /tmp/bus")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "2m",
              description = "How long to wait. Default: ${DEFAULT-VALUE}.")
          Duration timeout,
      @Mixin Output output)
      throws IOException, InterruptedException {
    new LocalDisk().createDirectories(directory.path.toAbsolutePath());
    try (var _ = ClusterDirectory.lock(directory.path)) {
      ClusterDirectory cluster = ClusterDirectory.openOrCreate(directory.path);
      ClusterDirectory running = ClusterStarter.startCluster(cluster, timeout, output);
      output.printTable(getStatuses(running));
      running.getNodes(LocalNode.Kind.CONTROLLER).stream()
          .flatMap(controller -> controller.findHttpAddress().stream())
          .findFirst()
          .ifPresent(address -> output.printText("%nStatus page: http://%s/".formatted(address)));
    }
  }

  @Command(
      name = "status",
      description = {"Show each node's process.", "Exit code 5 if none is running."},
      footer = "%nExample:%n  ./orderbus local status --directory /tmp/bus --json")
  int printStatus(@Mixin DirectoryOption directory, @Mixin Output output) throws IOException {
    List<NodeStatus> statuses = getStatuses(ClusterDirectory.open(directory.path));
    output.printTable(statuses);
    boolean isRunning = statuses.stream().anyMatch(status -> status.pid() != null);
    return (isRunning ? ExitCode.SUCCESS : ExitCode.UNAVAILABLE).getValue();
  }

  @Command(
      name = "stop",
      description = "Stop all nodes, and keep their data.",
      footer = "%nExample:%n  ./orderbus local stop --directory /tmp/bus")
  void stopCluster(@Mixin DirectoryOption directory, @Mixin Output output)
      throws IOException, InterruptedException {
    ClusterDirectory cluster = ClusterDirectory.open(directory.path);
    try (var _ = ClusterDirectory.lock(directory.path)) {
      ClusterStopper.stopNodes(cluster.getNodes());
      output.printTable(getStatuses(cluster));
    }
  }

  private static List<NodeStatus> getStatuses(ClusterDirectory cluster) throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
      statuses.add(
          new NodeStatus(
              node.name(),
              node.kind().toString(),
              node.zone(),
              node.address().toString(),
              pid == null ? "stopped" : "running",
              pid,
              node.findHttpAddress().map(Address::toString).orElse(null)));
    }
    return statuses;
  }
}
