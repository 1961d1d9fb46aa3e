package io.orderbus.cli.client;

import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "skip-expired",
    description = {
      "Let a standby's stream continue after it has fallen behind the primary's retention.",
      "Use it if `cluster status` on the standby reports standby_stopped, and names this command."
    },
    footer =
        "%nExample:%n  ./orderbus stream skip-expired orders --force --bootstrap 10.1.1.2:7100")
final class StreamSkipExpiredCommand implements Callable<Void> {
  record Changed(String name) {}

  @Parameters(index = "0", paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Mixin ForceOption force;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public @Nullable Void call() throws IOException {
    force.requireConfirmation(
        "If stream %s has stopped, the standby would delete all its records, which have expired in the primary."
            .formatted(streamName));
    try (OrderbusClient client = cluster.createClient()) {
      client.getAdmin().skipExpiredRecords(streamName);
    }
    output.printResult(
        new Changed(streamName),
        "stream %s copies the primary's retained records".formatted(streamName));
    return null;
  }
}
