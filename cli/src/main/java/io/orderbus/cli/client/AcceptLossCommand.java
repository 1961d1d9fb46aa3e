package io.orderbus.cli.client;

import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-loss",
    description = {
      "Let a blocked stream continue from what survives.",
      "This can lose acknowledged records. Use it only if `cluster status` reports stream_data_missing."
    },
    footer = "%nExample:%n  ./orderbus stream accept-loss orders --force --local /tmp/bus")
final class AcceptLossCommand implements Callable<Integer> {
  /** The result, with a null {@code endOffset} while the stream has not resumed. */
  record Resumed(String name, @Nullable Long endOffset) {}

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Mixin ForceOption force;
  @Mixin WaitOption wait;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      force.requireConfirmation(
          ("The records of stream %s below offset %d are in the object store, and are safe. Any acknowledged record from that offset"
                  + " on can be lost, and a new record then reuses its offset. The stream's producers close, and its readers fail.")
              .formatted(streamName, admin.describeStream(streamName).offloadedOffset()));
      admin.acceptDataLoss(streamName);
      StreamDescription stream =
          wait.pollUntilDone(
              output, () -> admin.describeStream(streamName), AcceptLossCommand::findPendingWork);
      Optional<String> pendingWork = findPendingWork(stream);
      if (pendingWork.isPresent()) {
        output.printResult(new Resumed(streamName, null), pendingWork.get());
        return ExitCode.IN_PROGRESS.getValue();
      }
      // The stream's current end can be higher: producers may have appended already.
      long endOffset = stream.resumedOffsets().getLast();
      output.printResult(
          new Resumed(streamName, endOffset),
          "stream %s continues at offset %d".formatted(streamName, endOffset));
      return ExitCode.SUCCESS.getValue();
    }
  }

  private static Optional<String> findPendingWork(StreamDescription stream) {
    return stream.takeoverComplete()
        ? Optional.empty()
        : Optional.of(
            "the takeover needs the object store, and each target that is not declared lost");
  }
}
