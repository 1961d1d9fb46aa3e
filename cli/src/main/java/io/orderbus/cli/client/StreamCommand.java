package io.orderbus.cli.client;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.StreamHistory;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "stream",
    description = "Create, inspect, move and delete streams.",
    subcommands = {
      StreamMoveCommand.class,
      StreamRetentionCommand.class,
      StreamResetTimestampsCommand.class,
      PreferZoneCommand.class,
      StreamDeleteCommand.class,
      StreamSkipExpiredCommand.class,
      AcceptLossCommand.class
    },
    footer = "%nExample:%n  ./orderbus stream list --local /tmp/bus")
public final class StreamCommand {
  record Created(String name) {}

  record Summary(
      String name,
      int streamId,
      String state,
      String owner,
      String pinnedTo,
      String preferredZone,
      int epoch,
      List<String> ensemble,
      String retention,
      long startOffset,
      long offloadedOffset) {
    static Summary of(StreamDescription stream) {
      return new Summary(
          stream.name(),
          stream.streamId(),
          stream.takeoverComplete() ? "open" : "recovering",
          stream.ownerId(),
          stream.pinnedOwnerId(),
          stream.preferredZone(),
          stream.epoch(),
          stream.ensemble(),
          StreamRetentionCommand.formatRetention(stream.retention()),
          stream.startOffset(),
          stream.offloadedOffset());
    }
  }

  /** A stream, with a null {@code endOffset} if it has no quorum. */
  record Details(
      @JsonUnwrapped Summary summary, List<Long> resumedOffsets, @Nullable Long endOffset) {}

  /** The part of {@link Details} that needs a right on the stream, but not {@code monitor}. */
  record Offsets(
      String name,
      int streamId,
      long startOffset,
      List<Long> resumedOffsets,
      @Nullable Long endOffset) {}

  @Command(
      name = "create",
      description = "Create streams.",
      footer = "%nExample:%n  ./orderbus stream create orders shard-{1..48} --local /tmp/bus")
  int createStreams(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "The streams.")
          List<String> names,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException, InterruptedException {
    return StreamActions.applyToEach(
        names,
        cluster,
        output,
        (admin, name) -> {
          admin.createStream(name);
          output.printResult(new Created(name), "created stream " + name);
          return ExitCode.SUCCESS;
        });
  }

  @Command(
      name = "list",
      description = "List the streams.",
      footer = "%nExample:%n  ./orderbus stream list --local /tmp/bus --json")
  void listStreams(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      output.printTable(client.getAdmin().listStreams().stream().map(Summary::of).toList());
    }
  }

  @Command(
      name = "describe",
      description = "Show a stream's owner, ensemble and offsets.",
      footer = "%nExample:%n  ./orderbus stream describe orders --local /tmp/bus")
  void describeStream(
      @Parameters(paramLabel = "NAME", description = "The stream.") String name,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      Long endOffset = findEndOffset(client, name);
      output.printFields(getDetails(client, name, endOffset));
    }
  }

  private static Record getDetails(OrderbusClient client, String name, @Nullable Long endOffset) {
    try {
      StreamDescription stream = client.getAdmin().describeStream(name);
      return new Details(Summary.of(stream), stream.resumedOffsets(), endOffset);
    } catch (OrderbusException e) {
      if (e.getCode() != OrderbusException.Code.PERMISSION_DENIED) {
        throw e;
      }
      StreamHistory history = client.getStreamHistory(name);
      ReaderPosition start = history.start();
      return new Offsets(
          name, start.streamId(), start.offset(), history.resumedOffsets(), endOffset);
    }
  }

  private static @Nullable Long findEndOffset(OrderbusClient client, String name) {
    try {
      return client.getEndOffset(name);
    } catch (OrderbusException e) {
      if (e.getCode() != OrderbusException.Code.UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }
}
