package io.orderbus.cli.client;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "consume",
    description = {
      "Print a stream's records, by default one per line.",
      "Without --count, --follow or --from-end, stops at the stream's current end."
    },
    footer = "%nExample:%n  ./orderbus consume orders --from 0 --count 3 --local /tmp/bus")
public final class ConsumeCommand implements Callable<Integer> {
  private static final int MAX_POLL_RECORD_COUNT = 16_384;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  @Spec CommandSpec command;

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Option(names = "--from", paramLabel = "OFFSET", description = "The first offset. Default: 0.")
  @Nullable Long fromOffset;

  @Option(
      names = "--from-time",
      paramLabel = "TIME",
      description = "Start at this time, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30+01:00.")
  @Nullable String fromTime;

  @Option(names = "--from-start", description = "Start at the first record that has not expired.")
  boolean fromStart;

  @Option(
      names = "--position-file",
      paramLabel = "FILE",
      description =
          "Keep the position after the last printed record in FILE. If FILE exists, resume there"
              + " instead of at --from, with exit code 13 if the stream has since lost records.")
  @Nullable Path positionPath;

  @Option(names = "--from-end", description = "Start at the current end, and wait for new records.")
  boolean fromEnd;

  @Option(
      names = "--tag",
      paramLabel = "N",
      split = ",",
      description = "Print only the records with one of these tags. 0 selects those without a tag.")
  long @Nullable [] tags;

  @Option(
      names = "--events",
      description = "Also print when producers open and close. Needs --json.")
  boolean events;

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
      description =
          "Stop if nothing arrives for this long, with exit code 9 if the stream is idle and 5 if it is unreachable.")
  @Nullable Duration idleTimeout;

  @Option(
      names = "--disconnect-timeout",
      paramLabel = "DURATION",
      description = "Stop with exit code 5 if no broker can deliver for this long.")
  @Nullable Duration disconnectTimeout;

  @Option(names = "--format", paramLabel = "FORMAT", description = RecordFormat.DESCRIPTION)
  @Nullable RecordFormat format;

  @Option(names = "--json", description = "The same as --format json.")
  boolean json;

  @Option(
      names = "--allow-stale",
      description =
          "Read from a broker that reaches no quorum, although the stream may have been deleted or lost since.")
  boolean allowStale;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    PositionFile positionFile = positionPath == null ? null : new PositionFile(positionPath);
    ReaderOptions options =
        createReaderOptions(Optional.ofNullable(positionFile).flatMap(PositionFile::findPosition));
    try (OrderbusClient client = cluster.createClient();
        StreamReader reader = client.openReader(streamName, options)) {
      long endOffset =
          count != null || follow || fromEnd ? Long.MAX_VALUE : client.getEndOffset(streamName);
      printRecords(client, reader, endOffset, positionFile);
    }
    return ExitCode.SUCCESS.getValue();
  }

  private ReaderOptions createReaderOptions(Optional<ReaderPosition> savedPosition) {
    checkArguments(
        (fromOffset == null || fromOffset >= 0) && (count == null || count >= 0),
        "--from and --count must not be negative");
    checkArguments(
        Stream.of(fromOffset != null, fromTime != null, fromStart, fromEnd)
                .filter(isSet -> isSet)
                .count()
            <= 1,
        "give only one of --from, --from-time, --from-start and --from-end");
    checkArguments(
        !json || getFormat() == RecordFormat.JSON, "--json contradicts --format " + format);
    checkArguments(getFormat() == RecordFormat.JSON || !events, "--events needs --json");
    ReaderOptions options = ReaderOptions.fromOffset(fromOffset == null ? 0 : fromOffset);
    if (fromTime != null) {
      options = ReaderOptions.fromTime(parseTime(fromTime));
    } else if (fromEnd) {
      options = ReaderOptions.fromEnd();
    } else if (fromStart) {
      options = ReaderOptions.fromStart();
    }
    options = savedPosition.map(ReaderOptions::fromPosition).orElse(options);
    options = tags == null ? options : options.withTags(tags);
    options = allowStale ? options.allowStaleStream() : options;
    return events ? options.withProducerEvents() : options;
  }

  private RecordFormat getFormat() {
    return Objects.requireNonNullElse(format, json ? RecordFormat.JSON : RecordFormat.LINES);
  }

  private void printRecords(
      OrderbusClient client,
      StreamReader reader,
      long endOffset,
      @Nullable PositionFile positionFile)
      throws IOException {
    var printer =
        new RecordPrinter(new FileOutputStream(FileDescriptor.out), getFormat(), reader, endOffset);
    var monitor =
        new ReaderMonitor(
            command.commandLine().getErr(),
            idleTimeout,
            disconnectTimeout,
            () -> AuthenticationProbe.findFailure(client, streamName),
            () -> client.getEndOffset(streamName),
            System.nanoTime());
    long maxRecordCount = count == null ? Long.MAX_VALUE : count;
    // The printer omits the records from endOffset on, although the reader has passed them.
    long maxSavedOffset = Math.max(endOffset, reader.getNextOffset());
    savePosition(positionFile, reader, maxSavedOffset);
    while (printer.getRecordCount() < maxRecordCount && !hasReached(reader, endOffset)) {
      int pollLimit =
          (int) Math.min(maxRecordCount - printer.getRecordCount(), MAX_POLL_RECORD_COUNT);
      int polledCount;
      try {
        polledCount = reader.pollRecords(printer, pollLimit, POLL_TIMEOUT);
      } finally {
        printer.flush();
        savePosition(positionFile, reader, maxSavedOffset);
      }
      monitor.handlePoll(polledCount, reader.getState(), reader.getNextOffset(), System.nanoTime());
    }
  }

  private static void savePosition(@Nullable PositionFile file, StreamReader reader, long maxOffset)
      throws IOException {
    if (file != null) {
      file.savePosition(
          reader.getPosition().withOffset(Math.min(reader.getNextOffset(), maxOffset)));
    }
  }

  /** Events can follow the last record. */
  private boolean hasReached(StreamReader reader, long endOffset) {
    return reader.getNextOffset() > endOffset
        || (reader.getNextOffset() == endOffset
            && (!events || reader.getState() == StreamReader.State.CAUGHT_UP));
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException _) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "--from-time \"%s\" must be a date and time with a UTC offset, such as 2027-01-08T09:30:00Z"
              .formatted(text));
    }
  }

  private static void checkArguments(boolean isValid, String message) {
    if (!isValid) {
      throw new CommandException(ExitCode.INVALID_INPUT, message);
    }
  }
}
