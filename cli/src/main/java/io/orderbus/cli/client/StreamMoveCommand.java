package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    description = {
      "Pin a stream to a broker, and wait for the takeover.",
      "The stream still fails over to other brokers, and returns after the broker's hold-down."
    },
    footer = "%nExample:%n  ./orderbus stream move orders --to broker-b --local /tmp/bus")
final class StreamMoveCommand implements Callable<Integer> {
  /** Exactly one of these options is required. */
  static final class Destination {
    @Option(names = "--to", paramLabel = "BROKER", description = "The new owner.")
    @Nullable String brokerId;

    @Option(names = "--unpin", description = "Let the controllers choose the owner again.")
    boolean unpin;
  }

  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The streams.")
  List<String> streamNames;

  @ArgGroup(multiplicity = "1")
  Destination destination;

  @Mixin WaitOption wait;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return StreamActions.applyToEach(streamNames, cluster, output, this::moveStream);
  }

  private ExitCode moveStream(Admin admin, String streamName) throws InterruptedException {
    if (destination.brokerId == null) {
      admin.unpinStream(streamName);
    } else {
      admin.moveStream(streamName, destination.brokerId);
    }
    StreamDescription stream =
        wait.pollUntilDone(
            output, () -> admin.describeStream(streamName), StreamMoveCommand::findPendingWork);
    output.printFields(StreamCommand.Summary.of(stream));
    return findPendingWork(stream).isEmpty() ? ExitCode.SUCCESS : ExitCode.IN_PROGRESS;
  }

  private static Optional<String> findPendingWork(StreamDescription stream) {
    String brokerId = stream.pinnedOwnerId();
    return brokerId.isEmpty() || (stream.ownerId().equals(brokerId) && stream.takeoverComplete())
        ? Optional.empty()
        : Optional.of("%s has not taken over from epoch %d".formatted(brokerId, stream.epoch()));
  }
}
