package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.WriteId;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "outcome",
    description = {
      "Get the final outcome of a write, or of consecutive records.",
      "Unless the write is committed, this ends its producer epoch, so that it never will be."
          + " Exit code 0 if it is committed, 3 if it is rejected, and 17 if only the first records are committed."
    },
    footer = {
      "%nExample:",
      "  ./orderbus outcome orders --producer gateway-1 --epoch 2 --sequence 1 \\",
      "      --stream-id 1 --local /tmp/bus"
    })
public final class OutcomeCommand implements Callable<Integer> {
  record Result(String outcome, @Nullable Long offset) {}

  /** {@code nextRecord} is the number of the first input record that is not committed. */
  record RangeResult(
      String outcome, long committedCount, @Nullable Long lastOffset, long nextRecord) {}

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Option(names = "--producer", paramLabel = "ID", required = true, description = "The producer.")
  String producerName;

  @Option(names = "--epoch", paramLabel = "N", required = true, description = "Its epoch.")
  long producerEpoch;

  @Option(
      names = "--sequence",
      paramLabel = "N",
      required = true,
      description = "The sequence of the record.")
  long sequence;

  @Option(
      names = "--stream-id",
      paramLabel = "N",
      required = true,
      description = "The stream's id at the time of the write. A re-created stream has another.")
  int streamId;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "Query N records from that sequence on, and print where the committed ones end.")
  @Nullable Long recordCount;

  @Option(
      names = "--first-record",
      paramLabel = "N",
      description = "With --count: the first one's line or record number in the input. Default: 1.")
  long firstRecord = 1;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    WriteId writeId = createWriteId(0);
    if (firstRecord < 1 || (recordCount != null && recordCount < 1)) {
      throw new IllegalArgumentException("--count and --first-record must be positive");
    }
    try (OrderbusClient client = cluster.createClient()) {
      return (recordCount == null ? queryWrite(client, writeId) : queryRange(client, recordCount))
          .getValue();
    }
  }

  private ExitCode queryWrite(OrderbusClient client, WriteId writeId) {
    if (client.getAppendOutcome(writeId) instanceof AppendResult.Committed(long offset)) {
      output.printResult(new Result("committed", offset), "committed at offset " + offset);
      return ExitCode.SUCCESS;
    }
    output.printResult(new Result("rejected", null), "rejected");
    return ExitCode.REJECTED;
  }

  private ExitCode queryRange(OrderbusClient client, long totalCount) {
    CommittedPrefix prefix =
        CommittedPrefix.search(totalCount, index -> client.getAppendOutcome(createWriteId(index)));
    if (prefix.recordCount() > 1) {
      // Fails if the range starts before the epoch, which the search need not have noticed.
      client.getAppendOutcome(createWriteId(0));
    }
    long nextRecord = firstRecord + prefix.recordCount();
    boolean hasCommitted = prefix.recordCount() > 0;
    boolean hasRejected = prefix.recordCount() < totalCount;
    StringJoiner text = new StringJoiner("\n");
    if (hasCommitted) {
      text.add(
          "committed: records %d to %d, last offset %d"
              .formatted(firstRecord, nextRecord - 1, prefix.lastOffset()));
    }
    if (hasRejected) {
      text.add("rejected: records %d to %d".formatted(nextRecord, firstRecord + totalCount - 1));
    }
    ExitCode exitCode =
        !hasRejected
            ? ExitCode.SUCCESS
            : hasCommitted ? ExitCode.PARTLY_COMMITTED : ExitCode.REJECTED;
    String outcome = hasRejected ? exitCode.name().toLowerCase(Locale.ROOT) : "committed";
    output.printResult(
        new RangeResult(outcome, prefix.recordCount(), prefix.lastOffset(), nextRecord),
        text.toString());
    return exitCode;
  }

  private WriteId createWriteId(long index) {
    return new WriteId(streamName, streamId, producerName, producerEpoch, sequence + index);
  }
}
