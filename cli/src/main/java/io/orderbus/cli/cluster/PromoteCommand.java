package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "promote",
    description = {
      "Make a standby cluster a primary, and print the offset at which each stream continues.",
      "This loses the records that the standby has not copied. Stop the old primary first."
    },
    footer = "%nExample:%n  ./orderbus cluster promote --force --bootstrap 10.1.1.2:7100")
final class PromoteCommand implements Callable<Integer> {
  /** One row of the result, with a null {@code endOffset} while the stream takes no appends. */
  record PromotedStream(String name, int streamId, @Nullable Long endOffset) {}

  /** With these problems, a stream can lack or differ in records below its end offset too. */
  private static final Set<String> DIFFERENCE_KINDS =
      Set.of("standby_stopped", "history_unreadable");

  @Mixin ForceOption force;
  @Mixin WaitOption wait;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    force.requireConfirmation(
        "The records that this standby has not copied would be lost, and new records would reuse their offsets."
            + " The old primary takes appends too until this cluster reaches it, so stop it first.");
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      List<Problem> differences =
          admin.getClusterStatus().problems().stream()
              .filter(problem -> DIFFERENCE_KINDS.contains(problem.kind()))
              .toList();
      admin.promoteStandby();
      List<StreamDescription> streams =
          wait.pollUntilDone(output, admin::listStreams, PromoteCommand::findPendingWork);
      // A stream that was created after the promotion has no resumed offset.
      output.printTable(
          streams.stream()
              .filter(stream -> isPending(stream) || !stream.resumedOffsets().isEmpty())
              .map(
                  stream ->
                      new PromotedStream(
                          stream.name(),
                          stream.streamId(),
                          isPending(stream) ? null : stream.resumedOffsets().getLast()))
              .toList());
      Optional<String> pendingWork = findPendingWork(streams);
      output.printText(
          pendingWork.orElse(
              "the cluster is a primary. The old primary's records from each END_OFFSET on are lost."));
      differences.forEach(
          problem ->
              output.printWarning(
                  "before the promotion, the status showed %s of %s: %s"
                      .formatted(
                          problem.kind(),
                          String.join(", ", problem.subjects()),
                          problem.description())));
      return (pendingWork.isPresent() ? ExitCode.IN_PROGRESS : ExitCode.SUCCESS).getValue();
    }
  }

  private static boolean isPending(StreamDescription stream) {
    return stream.mirror() || !stream.takeoverComplete();
  }

  static Optional<String> findPendingWork(List<StreamDescription> streams) {
    long pendingCount = streams.stream().filter(PromoteCommand::isPending).count();
    return pendingCount == 0
        ? Optional.empty()
        : Optional.of(
            "%d of %d streams take no appends yet; they need this cluster's targets and object store"
                .formatted(pendingCount, streams.size()));
  }
}
