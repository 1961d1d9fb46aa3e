package io.orderbus.broker.read;

import io.orderbus.archive.read.OffsetRange;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.transport.Cancellable;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record at or after a time. Timestamps never decrease in the searched range, so
 * this is a binary search over offsets. It excludes the faster tiers first, so a recent time needs
 * no cold read.
 *
 * <p>In the object store, an estimate from the objects' headers chooses the first probes. Only
 * verified entries narrow the range, so a wrong estimate costs time, and never a wrong answer.
 */
public final class TimeSearch implements Cancellable {
  private final LogReader reader;
  private final long timestampMicros;
  private final long startOffset;
  private final LongConsumer callback;
  private final Runnable onExpired;
  private final Consumer<UnreadableRange> onUnreadable;
  private final UnreadableProbes unreadableProbes;

  // All records below lowOffset are earlier than the time, and none from highOffset on is.
  private long lowOffset;
  private long highOffset;
  private @Nullable OffsetRange estimate;
  private Cancellable estimateRequest = Cancellable.NONE;
  private Cancellable outageTimer = Cancellable.NONE;

  /** How far the last probe could be below {@code highOffset}; 0 unless the estimate is overdue. */
  private long probeDistance;

  private Cancellable step = Cancellable.NONE;

  /**
   * Prepares a search from {@code startOffset} to the committed {@code endOffset}, which is the
   * result of a miss. {@code onExpired} runs instead of the callback if a record at or after the
   * time may have expired.
   */
  public TimeSearch(
      LogReader reader,
      long timestampMicros,
      long startOffset,
      long endOffset,
      LongConsumer callback,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    this.onExpired =
        () -> {
          cancel();
          onExpired.run();
        };
    this.onUnreadable =
        range -> {
          cancel();
          onUnreadable.accept(range);
        };
    this.unreadableProbes = new UnreadableProbes(this.onUnreadable);
    this.reader = reader;
    this.timestampMicros = timestampMicros;
    this.startOffset = startOffset;
    this.lowOffset = startOffset;
    this.highOffset = endOffset;
    this.callback =
        offset -> {
          cancel();
          callback.accept(offset);
        };
  }

  /** Starts the search. Each probe is a background step. The callback may run within this call. */
  public void start() {
    LogPosition retained = reader.getRetainedStart();
    lowOffset = Math.max(lowOffset, retained.offset());
    if (highOffset < retained.offset()) {
      onExpired.run();
    } else if (highOffset == retained.offset() && highOffset > startOffset) {
      readEntry(retained, this::visitRetainedStart, onUnreadable);
    } else if (lowOffset >= highOffset) {
      callback.accept(highOffset);
    } else if (estimate == null && probeDistance == 0 && reader.isCold(highOffset - 1)) {
      estimateRequest =
          reader.estimateOffset(
              timestampMicros,
              new OffsetRange(lowOffset, highOffset),
              range -> {
                cancel();
                probeDistance = 0;
                estimate = range;
                start();
              });
      outageTimer = reader.scheduleAtOutage(this::probeWithoutEstimate);
    } else {
      unreadableProbes.startProbe(chooseProbe(), lowOffset, highOffset, this::probeOffset);
    }
  }

  @Override
  public void cancel() {
    step.cancel();
    estimateRequest.cancel();
    outageTimer.cancel();
  }

  /**
   * Targets have the newest offloaded entries, so the probes go back from the end until the
   * estimate arrives.
   */
  private void probeWithoutEstimate() {
    probeDistance = 1;
    start();
  }

  private long chooseProbe() {
    long middleOffset = lowOffset + (highOffset - lowOffset) / 2;
    if (probeDistance > 0) {
      probeDistance = Math.min(2 * probeDistance, highOffset - lowOffset);
      return Math.max(middleOffset, highOffset - probeDistance);
    }
    if (estimate == null) {
      long tierOffset = reader.clampToTier(lowOffset, highOffset);
      return tierOffset > lowOffset ? tierOffset : middleOffset;
    }
    // The result is in this range or at its end, so the records around its ends confirm it.
    long start = estimate.startOffset();
    long end = estimate.endOffset();
    return LongStream.of(end - 1, end, start, start - 1)
        .filter(offset -> lowOffset <= offset && offset < highOffset)
        .findFirst()
        .orElse(middleOffset);
  }

  private void probeOffset(long offset) {
    readEntry(
        LogPosition.atOffset(offset),
        this::visitProbedEntry,
        range -> {
          unreadableProbes.addFailure(offset, range);
          start();
        });
  }

  private void readEntry(
      LogPosition position, LogCursor.Visitor visitor, Consumer<UnreadableRange> onFailure) {
    LogCursor cursor =
        reader.openCursor(
            position,
            visitor,
            this::start,
            range -> {
              step.cancel();
              onFailure.accept(range);
            });
    step = cursor;
    cursor.resumeLater();
  }

  /** The checkpoint at the retained start dates the last expired record. */
  private boolean visitRetainedStart(Entry checkpoint) {
    boolean isEarlier = Checkpoint.decodeEntry(checkpoint).lastRecordMicros() < timestampMicros;
    step.cancel();
    if (isEarlier) {
      callback.accept(highOffset);
    } else {
      onExpired.run();
    }
    return false;
  }

  /** Handles the data entry that holds the probed record. */
  private boolean visitProbedEntry(Entry entry) {
    if (entry.getTimestampMicros() < timestampMicros) {
      lowOffset = entry.getEndOffset();
    } else {
      highOffset = entry.getBaseOffset();
    }
    step.cancel(); // Releases the entry.
    start();
    return false;
  }
}
