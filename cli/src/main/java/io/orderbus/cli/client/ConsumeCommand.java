package io.orderbus.cli.client;

import io.orderbus.cli.console.CommandException;
import io.orderbus.cli.console.ExitCode;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "consume",
    description = {
      "Print a stream's records, one per line.",
      "Without --count or --follow, stops at the stream's current end."
    },
    footer = "%nExample:%n  ./orderbus consume orders --from 0 --count 3 --local /tmp/bus")
public final class ConsumeCommand implements Callable<Integer> {
  private static final int MAX_POLL_RECORD_COUNT = 16_384;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Option(names = "--from", paramLabel = "OFFSET", description = "The first offset. Default: 0.")
  long fromOffset;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Print N records, and wait for those that do not exist yet.")
  @Nullable Long count;

  @Option(names = "--follow", description = "Keep waiting for new records.")
  boolean follow;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      description = "Fail if no record arrives for this long. Default: no limit.")
  @Nullable Duration idleTimeout;

  @Option(
      names = "--json",
      description = "Print offset, timestamp_us and payload_base64 as one object per line.")
  boolean json;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (fromOffset < 0 || (count != null && count < 0)) {
      throw new CommandException(ExitCode.INVALID_INPUT, "--from and --count must not be negative");
    }
    try (OrderbusClient client = cluster.createClient();
        StreamReader reader = client.openReader(streamName, fromOffset)) {
      long recordCount =
          count != null
              ? count
              : follow ? Long.MAX_VALUE : client.getEndOffset(streamName) - fromOffset;
      printRecords(
          reader, recordCount, new RecordPrinter(new FileOutputStream(FileDescriptor.out), json));
    }
    return ExitCode.SUCCESS.getValue();
  }

  private void printRecords(StreamReader reader, long recordCount, RecordPrinter printer) {
    long lastRecordTimeNanos = System.nanoTime();
    for (long remaining = recordCount; remaining > 0; ) {
      int polledCount =
          reader.pollRecords(
              printer, (int) Math.min(remaining, MAX_POLL_RECORD_COUNT), POLL_TIMEOUT);
      printer.flush();
      remaining -= polledCount;
      if (polledCount > 0) {
        lastRecordTimeNanos = System.nanoTime();
      } else if (idleTimeout != null
          && System.nanoTime() - lastRecordTimeNanos >= idleTimeout.toNanos()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "no record arrived at offset %d within --idle-timeout %dms"
                .formatted(reader.getNextOffset(), idleTimeout.toMillis()));
      }
    }
  }
}
