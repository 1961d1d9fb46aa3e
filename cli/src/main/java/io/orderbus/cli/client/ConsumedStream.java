package io.orderbus.cli.client;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamReader;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One stream of a {@code consume} command: whether it has ended, and its saved position. */
final class ConsumedStream {
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamReader reader;
  private final RecordPrinter printer;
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
      boolean hasEvents,
      boolean isNamed,
      @Nullable PositionFile positionFile) {
    this.reader = reader;
    this.printer = printer;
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
        reader.getNextOffset() > endOffset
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
    // The printer omits the records from its end on, although the reader has passed them.
    flushedOffset = Math.min(reader.getNextOffset(), Math.max(printer.getEndOffset(), startOffset));
    if (positionFile != null) {
      positionFile.savePosition(reader.getPosition().withOffset(flushedOffset));
    }
    if (isNamed && commit.isDone() && System.nanoTime() - commitNanos >= COMMIT_INTERVAL_NANOS) {
      boolean hasFailed = commit.isCompletedExceptionally();
      if (hasFailed
          && commit.exceptionNow() instanceof OrderbusException failure
          && failure.getCode() != OrderbusException.Code.UNAVAILABLE) {
        throw failure;
      }
      if (hasFailed || flushedOffset > requestedOffset) {
        requestedOffset = flushedOffset;
        commitNanos = System.nanoTime();
        commit = reader.commitPositionAsync(flushedOffset);
      }
    }
  }

  /** Waits until a named reader has committed the last saved position. */
  void commitFinalPosition() {
    if (isNamed && flushedOffset > startOffset) {
      reader.commitPosition(flushedOffset);
    }
  }
}
