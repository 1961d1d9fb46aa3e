package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "finalize-upgrade",
    description = {
      "Raise the feature level, once every node runs the new release.",
      "The servers then use its new formats, and no node can return to the previous release."
    },
    footer = "%nExample:%n  ./orderbus cluster finalize-upgrade --force --local /tmp/bus")
final class FinalizeUpgradeCommand implements Callable<Integer> {
  /** The command's result. */
  record Finalization(int featureLevel) {}

  @Mixin ForceOption force;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    force.requireConfirmation(
        "The servers would start to store data that the previous release cannot read, so no node could return to it.");
    try (OrderbusClient client = cluster.createClient()) {
      int featureLevel = client.getAdmin().finalizeUpgrade();
      output.printResult(
          new Finalization(featureLevel), "the cluster has feature level " + featureLevel);
    }
    return ExitCode.SUCCESS.getValue();
  }
}
