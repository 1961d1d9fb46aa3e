package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.NodeDescription;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Drain and remove nodes, or declare them lost.",
    footer = "%nExample:%n  ./orderbus node drain broker-a --local /tmp/bus")
public final class NodeCommand {
  /** The state that a command has left a node in. */
  record Change(String nodeId, String state) {}

  @Command(
      name = "drain",
      description = {
        "Move the work of a broker or target to other nodes.",
        "Waits until it owns and stores no stream. It gets no work until `node undrain`, also after a restart."
      },
      footer = "%nExample:%n  ./orderbus node drain storage-a --local /tmp/bus")
  int drainNode(
      @Parameters(paramLabel = "ID", description = "The node.") String nodeId,
      @Mixin WaitOption wait,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException, InterruptedException {
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      admin.drainNode(nodeId);
      Optional<String> pendingWork =
          wait.pollUntilDone(output, () -> findDrainWork(admin, nodeId), Function.identity());
      output.printResult(
          new Change(nodeId, pendingWork.isEmpty() ? "drained" : "draining"),
          pendingWork.orElse("drained " + nodeId));
      return (pendingWork.isEmpty() ? ExitCode.SUCCESS : ExitCode.IN_PROGRESS).getValue();
    }
  }

  @Command(
      name = "undrain",
      description = "Give a drained node work again.",
      footer = "%nExample:%n  ./orderbus node undrain storage-a --local /tmp/bus")
  void undrainNode(
      @Parameters(paramLabel = "ID", description = "The node.") String nodeId,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      client.getAdmin().undrainNode(nodeId);
      output.printResult(new Change(nodeId, "active"), nodeId + " is active");
    }
  }

  @Command(
      name = "remove",
      description = {
        "Forget a broker or target.",
        "It must be stopped, and own and store no stream. If it starts again, it joins as a new node."
      },
      footer = "%nExample:%n  ./orderbus node remove storage-a --local /tmp/bus")
  void removeNode(
      @Parameters(paramLabel = "ID", description = "The node.") String nodeId,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      client.getAdmin().removeNode(nodeId);
      output.printResult(new Change(nodeId, "removed"), "removed " + nodeId);
    }
  }

  @Command(
      name = "declare-lost",
      description = {
        "Stop waiting for a target or controller whose disk is gone.",
        "Needed only if `cluster status` says that the cluster waits for it."
      },
      footer = "%nExample:%n  ./orderbus node declare-lost storage-a --force --local /tmp/bus")
  void declareLost(
      @Parameters(paramLabel = "ID", description = "The node.") String nodeId,
      @Option(
              names = "--accept-data-loss",
              description = "For a controller: proceed even if another one has an empty log.")
          boolean acceptDataLoss,
      @Mixin ForceOption force,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      Optional<ClusterStatus.Node> node = admin.getClusterStatus().findNode(nodeId);
      if (node.filter(known -> known.role() == NodeDescription.Role.CONTROLLER).isPresent()) {
        force.requireConfirmation(
            ("The other controllers would vote without the log status of %s. If one of them has a rolled-back or corrupt disk,"
                    + " the metadata that only these two had committed is lost, with the acknowledged records that it locates.")
                .formatted(nodeId));
        admin.declareControllerLost(nodeId, acceptDataLoss);
      } else {
        if (acceptDataLoss) {
          throw new CommandException(
              ExitCode.INVALID_INPUT,
              "--accept-data-loss is for controllers; a stream that stays blocked needs `stream accept-loss`");
        }
        force.requireConfirmation(
            ("The takeovers of the %d streams on %s would not wait for it. If another target of such a stream has a rolled-back disk,"
                    + " which cannot be detected, the acknowledged records that only these two had are lost. A stream with a second disk"
                    + " that is known to be bad stays blocked.")
                .formatted(node.map(ClusterStatus.Node::streamCount).orElse(0), nodeId));
        admin.declareTargetLost(nodeId);
      }
      output.printResult(
          new Change(nodeId, "lost"), "declared %s lost; see `cluster status`".formatted(nodeId));
    }
  }

  /** Returns empty only on evidence that the node is drained and has no stream, or is removed. */
  private static Optional<String> findDrainWork(Admin admin, String nodeId) {
    ClusterStatus status = admin.getClusterStatus();
    if (status.problems().stream()
        .anyMatch(
            problem ->
                problem.kind().equals("node_drained") && problem.subjects().contains(nodeId))) {
      return Optional.empty();
    }
    // A status can omit any node. The description is a linearizable read.
    if (status.findNode(nodeId).isEmpty()
        && status.nodes().stream().anyMatch(node -> node.state() == ClusterStatus.State.LEADER)
        && admin.describeCluster().nodes().stream()
            .noneMatch(node -> node.nodeId().equals(nodeId))) {
      return Optional.empty();
    }
    return Optional.of(
        status.problems().stream()
            .filter(
                problem ->
                    problem.subjects().contains(nodeId)
                        || problem.verdict() == ClusterStatus.Verdict.UNAVAILABLE)
            .map(StatusCommand::formatProblem)
            .findFirst()
            .orElse("the status does not show %s as drained".formatted(nodeId)));
  }
}
