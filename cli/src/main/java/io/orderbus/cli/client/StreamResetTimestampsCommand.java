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
    name = "reset-timestamps",
    description = {
      "Give a stream's new records the cluster time, although earlier ones have a future timestamp.",
      "Use it for the problem timestamps_ahead, if the controllers' clocks are right."
    },
    footer = "%nExample:%n  ./orderbus stream reset-timestamps orders --force --local /tmp/bus")
final class StreamResetTimestampsCommand implements Callable<Void> {
  record Changed(String name) {}

  @Parameters(index = "0", paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Mixin ForceOption force;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public @Nullable Void call() throws IOException {
    force.requireConfirmation(
        ("The readers of stream %s would see its timestamps decrease once. If the controllers'"
                + " clocks are behind, seeks by time would skip records.")
            .formatted(streamName));
    try (OrderbusClient client = cluster.createClient()) {
      client.getAdmin().resetTimestamps(streamName);
    }
    output.printResult(
        new Changed(streamName),
        "new records of stream %s get the cluster time".formatted(streamName));
    return null;
  }
}
