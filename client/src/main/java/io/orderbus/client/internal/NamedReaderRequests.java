package io.orderbus.client.internal;

import io.orderbus.client.NamedReader;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.statistics.ReaderStatistics;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The requests of one operation about one named reader. Any failure fails the operation. */
final class NamedReaderRequests {
  private final EventLoop eventLoop;
  private final Operation<?> operation;
  private final Route route;
  private final String readerName;

  NamedReaderRequests(EventLoop eventLoop, Operation<?> operation, Route route, String readerName) {
    this.eventLoop = eventLoop;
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
        listed ->
            callback.accept(
                listed.readers().stream()
                    .map(ReaderStatistics::row)
                    .filter(row -> row.name().equals(readerName))
                    .findFirst()));
  }

  /**
   * Starts a new epoch after that of {@code row}. {@code onConflict} runs instead of {@code
   * callback} if another request has changed the row's epoch meanwhile.
   */
  void claimName(
      Optional<NamedReaderState> row,
      long offset,
      boolean replacesPosition,
      Consumer<NamedReaderState> callback,
      Runnable onConflict) {
    callConditionally(
        new ReaderCommands.ClaimReader(
            route.getStreamId(),
            readerName,
            row.map(NamedReaderState::readerEpoch).orElse(0L),
            eventLoop.getRandom().nextLong(),
            route.getGeneration(),
            offset,
            replacesPosition),
        Result.ReaderClaimed.class,
        claimed -> callback.accept(claimed.row()),
        onConflict);
  }

  void setPosition(long offset, Runnable onDone) {
    findRow(
        row ->
            claimName(
                row,
                offset,
                /* replacesPosition= */ true,
                claimed -> onDone.run(),
                () -> setPosition(offset, onDone)));
  }

  /** Passes on whether the reader existed. */
  void deleteReader(Consumer<Boolean> callback) {
    findRow(
        found ->
            found.ifPresentOrElse(
                row ->
                    callConditionally(
                        new ReaderCommands.DeleteReader(
                            route.getStreamId(), readerName, row.readerEpoch()),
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
        Instant.EPOCH.plus(row.commitMicros(), ChronoUnit.MICROS));
  }
}
