package io.orderbus.client.internal;

import io.orderbus.client.NamedReader;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ReaderPosition;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.statistics.ReaderStatistics;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The requests of one operation about one named reader. Any failure fails the operation. */
final class NamedReaderRequests {
  private final ClientContext context;
  private final Operation<?> operation;
  private final Route route;
  private final String readerName;
  private final ReaderCaller caller;

  /** That of the latest listing. */
  private long listedIndex;

  NamedReaderRequests(
      ClientContext context,
      Operation<?> operation,
      Route route,
      String readerName,
      ReaderCaller caller) {
    this.context = context;
    this.caller = caller;
    this.operation = operation;
    this.route = route;
    this.readerName = readerName;
  }

  static void listReaders(Operation<List<NamedReader>> operation, Route route) {
    requestRows(
        operation,
        route,
        listed ->
            operation.complete(
                listed.readers().stream()
                    .map(reader -> toNamedReader(reader, listed.generation()))
                    .toList()));
  }

  void findRow(Consumer<Optional<NamedReaderState>> callback) {
    requestRows(
        operation,
        route,
        listed -> {
          listedIndex = listed.endIndex();
          callback.accept(
              listed.readers().stream()
                  .map(ReaderStatistics::row)
                  .filter(row -> row.name().equals(readerName))
                  .findFirst());
        });
  }

  ReaderPosition createPosition(long offset) {
    return context.createPosition(route, offset);
  }

  /**
   * Starts a new epoch after that of {@code row}. {@code onConflict} runs instead of {@code
   * callback} if another request has changed the row's epoch meanwhile.
   */
  void claimName(
      Optional<NamedReaderState> row,
      long offset,
      long startMicros,
      boolean isFromPosition,
      boolean replacesPosition,
      Consumer<NamedReaderState> callback,
      Runnable onConflict) {
    callConditionally(
        new ReaderCommands.ClaimReader(
            route.getStreamId(),
            readerName,
            row.map(NamedReaderState::readerEpoch).orElse(0L),
            context.getEventLoop().getRandom().nextLong(),
            route.getGeneration(),
            offset,
            replacesPosition,
            startMicros,
            isFromPosition,
            listedIndex,
            caller),
        Result.ReaderClaimed.class,
        claimed -> callback.accept(claimed.row()),
        onConflict);
  }

  /** It repeats the claim only if {@link RetriedRequest} has ruled out all earlier attempts. */
  void setPosition(ReaderPosition position, Runnable onDone) {
    setPositionIf(
        row -> true, position, claimed -> onDone.run(), () -> setPosition(position, onDone));
  }

  /** Passes on the new commit time, which each change sets, if the row was as {@code expected}. */
  void compareAndSetPosition(
      Optional<NamedReader> expected,
      ReaderPosition position,
      Consumer<Optional<Instant>> callback) {
    setPositionIf(
        row ->
            row.map(NamedReaderState::offset).equals(expected.map(NamedReader::offset))
                && row.map(NamedReaderRequests::getCommitTime)
                    .equals(expected.map(NamedReader::commitTime)),
        position,
        claimed -> callback.accept(Optional.of(getCommitTime(claimed))),
        () -> callback.accept(Optional.empty()));
  }

  private void setPositionIf(
      Predicate<Optional<NamedReaderState>> condition,
      ReaderPosition position,
      Consumer<NamedReaderState> onDone,
      Runnable onConflict) {
    ReaderPosition current = createPosition(position.offset());
    if (!position.withOffset(position.offset()).equals(current)) {
      operation.fail(
          Code.DATA_LOST,
          "position %s belongs to another history of stream \"%s\" than %s"
              .formatted(position, route.getStreamName(), current));
      return;
    }
    findRow(
        row -> {
          if (!condition.test(row)) {
            onConflict.run();
            return;
          }
          claimName(
              row,
              position.offset(),
              position.startMicros(),
              /* isFromPosition= */ true,
              /* replacesPosition= */ true,
              onDone,
              onConflict);
        });
  }

  /** Passes on whether the reader existed. */
  void deleteReader(Consumer<Boolean> callback) {
    findRow(
        found ->
            found.ifPresentOrElse(
                row ->
                    callConditionally(
                        new ReaderCommands.DeleteReader(
                            route.getStreamId(), readerName, row.readerEpoch(), caller),
                        Result.Done.class,
                        done -> callback.accept(true),
                        () -> deleteReader(callback)),
                () -> callback.accept(false)));
  }

  private <R extends Result> void callConditionally(
      Command command, Class<R> resultType, Consumer<R> callback, Runnable onConflict) {
    operation.call(
        route::getBrokers,
        command,
        result -> {
          if (resultType.isInstance(result)) {
            callback.accept(resultType.cast(result));
          } else if (result instanceof Result.Failure failure
              && failure.code() == ErrorCode.PRODUCER_FENCED) {
            onConflict.run();
          } else {
            operation.fail(result);
          }
        });
  }

  private static void requestRows(
      Operation<?> operation, Route route, Consumer<Result.ReadersListed> callback) {
    operation.call(
        route::getBrokers,
        new ReaderCommands.ListReaders(route.getStreamId()),
        Result.ReadersListed.class,
        callback);
  }

  private static NamedReader toNamedReader(ReaderStatistics reader, int generation) {
    NamedReaderState row = reader.row();
    return new NamedReader(
        row.name(),
        row.offset(),
        row.generation() != generation,
        reader.lag().recordCount(),
        Duration.of(reader.lag().ageMicros(), ChronoUnit.MICROS),
        getCommitTime(row));
  }

  private static Instant getCommitTime(NamedReaderState row) {
    return Instant.EPOCH.plus(row.commitMicros(), ChronoUnit.MICROS);
  }
}
