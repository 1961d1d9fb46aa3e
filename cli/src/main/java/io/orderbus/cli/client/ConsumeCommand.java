package io.orderbus.cli.client;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.ReaderSet.Order;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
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
      "Print the records of streams, by default one per line. Several streams are merged by time.",
      "Without --count, --follow or --from-end, stops at the stream's current end."
    },
    footer = "%nExample:%n  ./orderbus consume orders --from 0 --count 3 --local /tmp/bus")
public final class ConsumeCommand implements Callable<Integer> {
  private static final int MAX_POLL_RECORD_COUNT = 16_384;
  private static final Duration WATERMARK_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final long MAX_UNSAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @Spec CommandSpec command;

  @Parameters(paramLabel = "NAME", arity = "1..*", description = StreamPatterns.DESCRIPTION)
  List<String> streams;

  @Option(names = "--from", paramLabel = "OFFSET", description = "The first offset. Default: 0.")
  @Nullable Long fromOffset;

  @Option(
      names = "--from-time",
      paramLabel = "TIME",
      description = "Start at this time, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30+01:00.")
  @Nullable String fromTime;

  @Option(
      names = "--to-time",
      paramLabel = "TIME",
      description = "Stop before the first record with this time or a later one.")
  @Nullable String toTime;

  @Option(
      names = "--reader",
      paramLabel = "NAME",
      description =
          "Commit the position after the printed records as this named reader, each second and at"
              + " the end. If it has a position, resume there.")
  @Nullable String readerName;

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

  private long lastSaveNanos;

  @Override
  public Integer call() throws IOException {
    boolean isMerged = streams.size() > 1 || StreamPatterns.isPattern(streams.getFirst());
    checkArguments(
        !isMerged || (fromOffset == null && positionPath == null && idleTimeout == null),
        "--from, --position-file and --idle-timeout need a single stream");
    checkArguments(
        readerName == null || positionPath == null, "give --reader or --position-file, not both");
    PositionFile positionFile = positionPath == null ? null : new PositionFile(positionPath);
    long endMicros = toTime == null ? Long.MAX_VALUE : toMicros(parseTime("--to-time", toTime));
    ReaderOptions options =
        createReaderOptions(Optional.ofNullable(positionFile).flatMap(PositionFile::findPosition));
    if (isMerged || toTime != null) {
      options = options.withWatermarkInterval(WATERMARK_INTERVAL);
    }
    RecordOutput output = RecordOutput.openStandardOutput();
    try (OrderbusClient client = cluster.createClient()) {
      List<String> streamNames = StreamPatterns.findStreams(client, streams);
      // Each open of a named reader fences its running instance.
      if (streamNames.size() > Limits.MAX_SUBSCRIPTIONS) {
        throw new OrderbusException(
            OrderbusException.Code.LIMIT_EXCEEDED,
            "consume reads at most %d streams, not %d"
                .formatted(Limits.MAX_SUBSCRIPTIONS, streamNames.size()));
      }
      List<ConsumedStream> consumed = new ArrayList<>();
      for (String streamName : streamNames) {
        StreamReader reader = client.openReader(streamName, options);
        long endOffset =
            count != null || follow || fromEnd ? Long.MAX_VALUE : client.getEndOffset(streamName);
        var printer = new RecordPrinter(output, getFormat(), reader, endOffset);
        printer.setEndMicros(endMicros);
        printer.setRecordListener(() -> flushWithinPoll(output, consumed));
        if (isMerged) {
          printer.printStreamName(streamName);
        }
        if (options.hasRecordMetadata()) {
          printer.printMetadata();
        }
        consumed.add(
            new ConsumedStream(reader, printer, output, events, readerName != null, positionFile));
      }
      if (!consumed.isEmpty()) {
        ReaderSet readers = client.createReaderSet(isMerged ? Order.TIMESTAMP : Order.ARRIVAL);
        printAndCommit(readers, consumed, createMonitor(client, streamNames.getFirst()));
      }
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
      options = ReaderOptions.fromTime(parseTime("--from-time", fromTime));
    } else if (fromEnd) {
      options = ReaderOptions.fromEnd();
    } else if (fromStart) {
      options = ReaderOptions.fromStart();
    }
    options = savedPosition.map(ReaderOptions::fromPosition).orElse(options);
    options = tags == null ? options : options.withTags(tags);
    options = allowStale ? options.allowStaleStream() : options;
    options = readerName == null ? options : options.withName(readerName);
    // The names come from the stream's owner.
    options =
        getFormat() == RecordFormat.JSON && !allowStale ? options.withRecordMetadata() : options;
    return events ? options.withProducerEvents() : options;
  }

  private RecordFormat getFormat() {
    return Objects.requireNonNullElse(format, json ? RecordFormat.JSON : RecordFormat.LINES);
  }

  private ReaderMonitor createMonitor(OrderbusClient client, String streamName) {
    return new ReaderMonitor(
        command.commandLine().getErr(),
        idleTimeout,
        disconnectTimeout,
        () -> AuthenticationProbe.findFailure(client, streamName),
        () -> client.getEndOffset(streamName),
        System.nanoTime());
  }

  private void printAndCommit(
      ReaderSet readers, List<ConsumedStream> consumed, ReaderMonitor monitor) throws IOException {
    try {
      printRecords(readers, consumed, monitor);
    } catch (CommandException | OrderbusException e) {
      CompletableFuture<Void> commits = commitFinalPositions(consumed);
      ExitCode exitCode = e instanceof CommandException end ? end.getExitCode() : null;
      // An idle stream, or a record that the format cannot represent, ends a successful output.
      if (exitCode == ExitCode.IDLE || exitCode == ExitCode.INVALID_INPUT) {
        awaitCommits(commits);
      } else {
        if (exitCode == ExitCode.UNAVAILABLE) {
          // The command's own timeout has passed already.
          commits =
              commits.completeOnTimeout(
                  null, ConsumedStream.COMMIT_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
        // The same cause can fail the commits, and the next run then repeats records.
        commits.exceptionally(_ -> null).join();
      }
      throw e;
    }
    awaitCommits(commitFinalPositions(consumed));
  }

  private static CompletableFuture<Void> commitFinalPositions(List<ConsumedStream> consumed)
      throws IOException {
    var commits = new CompletableFuture<?>[consumed.size()];
    for (int index = 0; index < commits.length; index++) {
      commits[index] = consumed.get(index).commitFinalPosition();
    }
    return CompletableFuture.allOf(commits);
  }

  private static void awaitCommits(CompletableFuture<Void> commits) {
    try {
      commits.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof OrderbusException failure ? failure : e;
    }
  }

  private void printRecords(ReaderSet readers, List<ConsumedStream> consumed, ReaderMonitor monitor)
      throws IOException {
    List<ConsumedStream> unfinished = new ArrayList<>(consumed);
    consumed.forEach(stream -> readers.addReader(stream.getReader(), stream.getPrinter()));
    savePositions(consumed);
    long remainingCount = count == null ? Long.MAX_VALUE : count;
    long maxRecordCount = remainingCount;
    removeFinished(readers, unfinished);
    while (remainingCount > 0 && !unfinished.isEmpty()) {
      int polledCount;
      try {
        polledCount =
            readers.pollRecords(
                (int) Math.min(remainingCount, MAX_POLL_RECORD_COUNT), POLL_TIMEOUT);
      } finally {
        savePositions(consumed);
      }
      remainingCount =
          maxRecordCount
              - consumed.stream().mapToLong(stream -> stream.getPrinter().getRecordCount()).sum();
      // The other streams wait for the one with the lowest watermark.
      StreamReader slowest =
          Collections.min(
                  unfinished,
                  Comparator.comparingLong(stream -> stream.getReader().getWatermarkMicros()))
              .getReader();
      if (remainingCount > 0) {
        removeFinished(readers, unfinished);
      }
      if (slowest.isWaitingForQuota()) {
        monitor.handleQuotaWait(slowest.getNextOffset(), System.nanoTime());
      } else {
        monitor.handlePoll(
            polledCount, slowest.getState(), slowest.getNextOffset(), System.nanoTime());
      }
    }
  }

  private static void removeFinished(ReaderSet readers, List<ConsumedStream> unfinished) {
    for (ConsumedStream stream : List.copyOf(unfinished)) {
      if (stream.checkFinished()) {
        unfinished.remove(stream);
        readers.removeReader(stream.getReader());
      }
    }
  }

  /** A poll lasts for as long as the program that reads the output needs for its records. */
  private void flushWithinPoll(RecordOutput output, List<ConsumedStream> consumed) {
    if (output.needsFlush()) {
      consumed.getFirst().getPrinter().flush();
      if (System.nanoTime() - lastSaveNanos >= MAX_UNSAVED_NANOS) {
        try {
          savePositions(consumed);
        } catch (IOException e) {
          throw new UncheckedIOException(e.getMessage(), e);
        }
      }
    }
  }

  /** All printers share one output. */
  private void savePositions(List<ConsumedStream> consumed) throws IOException {
    consumed.getFirst().getPrinter().flush();
    for (ConsumedStream stream : consumed) {
      stream.savePosition();
    }
    lastSaveNanos = System.nanoTime();
  }

  /** Saturates. */
  private static long toMicros(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time).plusNanos(999));
  }

  private static Instant parseTime(String optionName, String text) {
    try {
      return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException _) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s \"%s\" must be a date and time with a UTC offset, such as 2027-01-08T09:30:00Z"
              .formatted(optionName, text));
    }
  }

  private static void checkArguments(boolean isValid, String message) {
    if (!isValid) {
      throw new CommandException(ExitCode.INVALID_INPUT, message);
    }
  }
}
