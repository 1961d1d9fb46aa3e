package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.transport.Cancellable;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of a committed write. A producer's sequences increase with the offset, so this
 * is a binary search. It gallops back from the epoch's last record, since writes whose
 * acknowledgement was lost are near it.
 */
public final class OffsetSearch implements Cancellable {
  /** Receives the write's offset, and a reader at its batch, which is valid during the call. */
  @FunctionalInterface
  public interface BatchCallback {
    void handleBatch(long offset, BatchReader batch);
  }

  /** A range of at most this many records is scanned instead of divided. */
  private static final long SCAN_RECORDS = 1024;

  /** Small, because the entries of a slow stream are spread over much of a target's WAL. */
  private static final long FIRST_STEP_RECORDS = 64;

  private final LogReader reader;
  private final long producerEpoch;
  private final long sequence;
  private final BatchCallback callback;
  private final Runnable onExpired;
  private final boolean waitsForRepair;
  private final UnreadableProbes unreadableProbes;
  private final BatchReader batchReader = new BatchReader();

  // The write's offset is at least lowOffset and below highOffset.
  private long lowOffset;
  private long highOffset;
  private long probeOffset;
  private long stepRecords = FIRST_STEP_RECORDS;
  private Cancellable cursor = Cancellable.NONE;
  private Runnable onColdProbe = () -> {};

  /**
   * Prepares a search for {@code sequence}, which {@code epoch} must have committed. If the write
   * has expired, {@code onExpired} runs instead of the callback, possibly within {@link #start}.
   */
  public OffsetSearch(
      LogReader reader,
      EpochSummary epoch,
      long sequence,
      LongConsumer callback,
      Runnable onExpired) {
    this(reader, epoch, sequence, callback, onExpired, null);
  }

  /**
   * The same, but with {@code onUnreadable} it waits for no unreadable entry, and calls that if
   * they hide the write.
   */
  public OffsetSearch(
      LogReader reader,
      EpochSummary epoch,
      long sequence,
      LongConsumer callback,
      Runnable onExpired,
      @Nullable Consumer<UnreadableRange> onUnreadable) {
    this(reader, epoch, sequence, (offset, _) -> callback.accept(offset), onExpired, onUnreadable);
  }

  /** The same, for a caller that also reads the write's batch. */
  public OffsetSearch(
      LogReader reader,
      EpochSummary epoch,
      long sequence,
      BatchCallback callback,
      Runnable onExpired,
      @Nullable Consumer<UnreadableRange> onUnreadable) {
    this.waitsForRepair = onUnreadable == null;
    this.unreadableProbes = new UnreadableProbes(onUnreadable == null ? _ -> {} : onUnreadable);
    this.onExpired = onExpired;
    this.reader = reader;
    this.producerEpoch = epoch.producerEpoch();
    this.sequence = sequence;
    this.callback = callback;
    this.lowOffset = epoch.openOffset() + (sequence - epoch.firstSequence());
    this.highOffset = epoch.endOffset() - (epoch.lastSequence() - sequence);
  }

  /** Sets what runs before each read of a cold offset. It must not cancel the search. */
  public void setColdProbeListener(Runnable listener) {
    onColdProbe = listener;
  }

  /** Starts the search. Each probe is a background step, so many searches cannot block appends. */
  public void start() {
    long retainedOffset = reader.getRetainedStart().offset();
    if (retainedOffset > 0 && highOffset <= retainedOffset) {
      onExpired.run();
      return;
    }
    lowOffset = Math.max(lowOffset, retainedOffset);
    if (lowOffset >= highOffset) {
      throw new InvariantViolationError(
          "the log lacks sequence=%d of producerEpoch=%d".formatted(sequence, producerEpoch));
    }
    long rangeRecords = highOffset - lowOffset;
    long offset =
        rangeRecords <= SCAN_RECORDS
            ? lowOffset
            : highOffset - Math.min(stepRecords, rangeRecords / 2);
    stepRecords = Math.min(4 * stepRecords, rangeRecords);
    unreadableProbes.startProbe(
        reader.clampToTier(offset, highOffset), lowOffset, highOffset, this::scanFrom);
  }

  @Override
  public void cancel() {
    cursor.cancel();
  }

  private void scanFrom(long offset) {
    probeOffset = offset;
    if (reader.isCold(offset)) {
      onColdProbe.run();
    }
    LogCursor opened =
        reader.openCursor(
            LogPosition.atOffset(offset), this::visit, this::start, this::handleUnreadable);
    cursor = opened;
    opened.resumeLater();
  }

  private void handleUnreadable(UnreadableRange range) {
    if (!waitsForRepair) {
      cursor.cancel();
      unreadableProbes.addFailure(probeOffset, range);
      start();
    }
  }

  private boolean visit(Entry entry) {
    if (entry.getType() != EntryType.DATA) {
      return true;
    }
    BatchReader batch = batchReader.reset(entry.getBody());
    for (long offset = entry.getBaseOffset(); batch.nextBatch(); offset += batch.getRecordCount()) {
      if (batch.getProducerEpoch() != producerEpoch) {
        continue;
      }
      if (batch.getBaseSequence() > sequence) {
        return narrowRange(lowOffset, probeOffset);
      }
      if (batch.getLastSequence() >= sequence) {
        long writeOffset = offset + (sequence - batch.getBaseSequence());
        // The cancellation releases an entry that was fetched, and the callback reads it.
        ByteBuf body = entry.getBody().retain();
        try {
          cursor.cancel();
          callback.handleBatch(writeOffset, batch);
        } finally {
          body.release();
        }
        return false;
      }
      lowOffset = Math.max(lowOffset, entry.getEndOffset());
    }
    if (entry.getEndOffset() >= highOffset) {
      return narrowRange(lowOffset, probeOffset);
    }
    boolean isTooEarly = lowOffset > probeOffset && highOffset - lowOffset > SCAN_RECORDS;
    return !isTooEarly || narrowRange(lowOffset, highOffset);
  }

  /** Continues in the given range with a new cursor. Returns false, for the old one. */
  private boolean narrowRange(long newLowOffset, long newHighOffset) {
    cursor.cancel();
    lowOffset = newLowOffset;
    highOffset = newHighOffset;
    start();
    return false;
  }
}
