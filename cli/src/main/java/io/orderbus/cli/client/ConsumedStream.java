package io.orderbus.cli.client;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One stream of a {@code consume} command: whether it has ended, and its saved position. */
final class ConsumedStream {
  static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamReader reader;
  private final RecordPrinter printer;
  private final RecordOutput output;
  private final boolean hasEvents;
  private final boolean isNamed;
  private final @Nullable PositionFile positionFile;
  private final long startOffset;
  private long flushedOffset;
  private long requestedOffset;
  private CompletableFuture<Void> commit = CompletableFuture.completedFuture(null);
  private long commitNanos = System.nanoTime();

  ConsumedStream(
      StreamReader reader,
      RecordPrinter printer,
      RecordOutput output,
      boolean hasEvents,
      boolean isNamed,
      @Nullable PositionFile positionFile) {
    this.reader = reader;
    this.printer = printer;
    this.output = output;
    this.hasEvents = hasEvents;
    this.isNamed = isNamed;
    this.positionFile = positionFile;
    this.startOffset = reader.getNextOffset();
    this.flushedOffset = startOffset;
    this.requestedOffset = startOffset;
  }

  StreamReader getReader() {
    return reader;
  }

  RecordPrinter getPrinter() {
    return printer;
  }

  /** Returns whether all is printed. Otherwise it throws the reader's failure, if there is one. */
  boolean checkFinished() {
    long endOffset = printer.getEndOffset();
    // Events can follow the last record.
    boolean isFinished =
        printer.hasReachedEnd()
            || reader.getNextOffset() > endOffset
            || reader.getWatermarkMicros() >= printer.getEndMicros()
            || (reader.getNextOffset() == endOffset
                && (!hasEvents || reader.getState() == StreamReader.State.CAUGHT_UP));
    if (!isFinished) {
      printer.throwFailure();
    }
    return isFinished;
  }

  /** Saves the position after the printed records. Call it once they are flushed. */
  void savePosition() throws IOException {
    ReaderPosition position = printer.getPosition();
    flushedOffset = position.offset();
    if (positionFile != null) {
      output.syncBytes();
      positionFile.savePosition(position);
    }
    if (isNamed && commit.isDone() && System.nanoTime() - commitNanos >= COMMIT_INTERVAL_NANOS) {
      boolean hasFailed = commit.isCompletedExceptionally();
      if (hasFailed
          && commit.exceptionNow() instanceof OrderbusException failure
          && failure.getCode() != OrderbusException.Code.UNAVAILABLE) {
        throw failure;
      }
      if (hasFailed || flushedOffset > requestedOffset) {
        output.syncBytes();
        requestedOffset = flushedOffset;
        commitNanos = System.nanoTime();
        commit = reader.commitPositionAsync(flushedOffset);
      }
    }
  }

  /** Starts a named reader's commit of the last saved position. */
  CompletableFuture<Void> commitFinalPosition() throws IOException {
    if (!isNamed || flushedOffset == startOffset) {
      return CompletableFuture.completedFuture(null);
    }
    output.syncBytes();
    return reader.commitPositionAsync(flushedOffset);
  }
}
