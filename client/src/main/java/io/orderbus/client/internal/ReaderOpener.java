package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamHistory;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds the position at which a reader starts, and opens it there. */
final class ReaderOpener {
  private final ClientContext context;
  private final Operation<StreamReader> operation;
  private final Route route;
  private final ReaderOptions options;
  private final long minTimestampMicros;

  ReaderOpener(
      ClientContext context,
      Operation<StreamReader> operation,
      Route route,
      ReaderOptions options) {
    this.context = context;
    this.operation = operation;
    this.route = route;
    this.options = options;
    this.minTimestampMicros =
        options
            .getStartTime()
            .map(ReaderOpener::toMicros)
            .or(() -> options.getStartPosition().map(saved -> toMinTimestamp(saved.startMicros())))
            .orElse(Long.MIN_VALUE);
  }

  void start(StreamHistory history) {
    // A claim fences the name's running instance, so nothing may refuse the open after it.
    if (!context.getSessions().tryReserveReader()) {
      operation.fail(
          Code.LIMIT_EXCEEDED,
          "a client may have at most %d open readers".formatted(Limits.MAX_SUBSCRIPTIONS));
      return;
    }
    operation.setFinishHandler(context.getSessions()::releaseReaderReservation);
    options
        .getName()
        .ifPresentOrElse(
            name ->
                findName(
                    new NamedReaderRequests(context, operation, route, name, ReaderCaller.NONE),
                    history),
            () -> findStart(history, start -> openAtOptions(start, /* readerEpoch= */ 0)));
  }

  private void findName(NamedReaderRequests requests, StreamHistory history) {
    requests.findRow(
        row -> {
          if (row.isEmpty()) {
            findStart(history, start -> claimName(requests, row, start, history));
          } else if (row.get().generation() == route.getGeneration()) {
            claimName(requests, row, LogPosition.atOffset(row.get().offset()), history);
          } else {
            ReaderPosition current = context.createPosition(route, 0);
            var saved =
                new ReaderPosition(
                    current.incarnation(),
                    current.streamId(),
                    row.get().generation(),
                    row.get().offset());
            operation.fail(Code.DATA_LOST, describeStalePosition(saved, current, history));
          }
        });
  }

  private void claimName(
      NamedReaderRequests requests,
      Optional<NamedReaderState> row,
      LogPosition start,
      StreamHistory history) {
    requests.claimName(
        row,
        start.offset(),
        Math.max(0, minTimestampMicros),
        /* isFromPosition= */ options.getStartPosition().isPresent(),
        /* replacesPosition= */ false,
        claimed -> {
          if (row.isEmpty()) {
            openAtOptions(start, claimed.readerEpoch());
          } else {
            // The previous instance can have committed until the claim.
            openReader(
                LogPosition.atOffset(claimed.offset()),
                toMinTimestamp(claimed.startMicros()),
                /* followsRetainedStart= */ false,
                claimed.readerEpoch());
          }
        },
        () -> findName(requests, history));
  }

  private void findStart(StreamHistory history, Consumer<LogPosition> callback) {
    // The route is newer than the history if a broker has answered from stale metadata.
    ReaderPosition current = context.createPosition(route, 0);
    ReaderPosition saved = options.getStartPosition().orElse(current);
    if (!saved.withOffset(0).equals(current)) {
      operation.fail(Code.DATA_LOST, describeStalePosition(saved, current, history));
    } else if (options.startsAtFirstRetained()) {
      callback.accept(LogPosition.atOffset(history.start().offset()));
    } else if (options.getStartOffset().isPresent()) {
      callback.accept(LogPosition.atOffset(options.getStartOffset().getAsLong()));
    } else if (options.getStartTime().isPresent()) {
      operation.call(
          route::getBrokers,
          new Command.FindOffset(route.getStreamId(), minTimestampMicros),
          Result.OffsetFound.class,
          found -> callback.accept(LogPosition.atOffset(found.offset())));
    } else {
      operation.call(
          route::getBrokers,
          new Command.GetEndOffset(route.getStreamId()),
          Result.EndOffset.class,
          end -> callback.accept(new LogPosition(end.endIndex(), end.endOffset())));
    }
  }

  private void openAtOptions(LogPosition start, long readerEpoch) {
    openReader(start, minTimestampMicros, options.startsAtFirstRetained(), readerEpoch);
  }

  private void openReader(
      LogPosition start, long startMicros, boolean followsRetainedStart, long readerEpoch) {
    StreamReader reader =
        new ReaderMachine(
                context, route, options, start, startMicros, followsRetainedStart, readerEpoch)
            .getHandle();
    if (!operation.complete(reader)) {
      reader.close();
    }
  }

  private String describeStalePosition(
      ReaderPosition saved, ReaderPosition current, StreamHistory history) {
    String cause =
        saved.streamId() != current.streamId()
            ? "belongs to another stream, such as a deleted one of this name"
            : saved.incarnation() != current.incarnation()
                ? "belongs to another cluster, such as the one before a restore or a promotion"
                : "belongs to another generation, such as the one before a restore or an accepted loss";
    return ("position %s %s, so its offset can name another record of stream \"%s\", which has"
            + " start_offset=%d and resumed_offsets=%s")
        .formatted(
            saved,
            cause,
            route.getStreamName(),
            history.start().offset(),
            history.resumedOffsets());
  }

  /** A stored start time of 0 means none. */
  private static long toMinTimestamp(long startMicros) {
    return startMicros == 0 ? Long.MIN_VALUE : startMicros;
  }

  /** Rounds up, and saturates. */
  private static long toMicros(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time).plusNanos(999));
  }
}
