package io.orderbus.broker;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.read.LogReader;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the age of the oldest record that is not offloaded. The tail cache of a busy stream
 * drops that record within seconds, so this remembers its timestamp, and interpolates once the
 * watermark moves among records that have left the cache.
 */
final class OffloadLag {
  private static final long UNKNOWN_OFFSET = -1;

  private final StreamLog log;
  private final LogReader reader;
  private long knownOffset = UNKNOWN_OFFSET;
  private long knownTimestampMicros;

  /** Whether the known timestamp is a guess, because this run has never cached that record. */
  private boolean isGuessed;

  private @Nullable LogCursor cursor;

  OffloadLag(StreamLog log, LogReader reader) {
    this.log = log;
    this.reader = reader;
  }

  /** Reads the oldest record in the background, if the last update had to guess its timestamp. */
  void replaceGuess() {
    if (isGuessed && cursor == null && knownOffset < log.getCommitOffset()) {
      cursor =
          reader.openCursor(WorkClass.OFFLOAD, LogPosition.atOffset(knownOffset), this::visitEntry);
      cursor.resumeLater();
    }
  }

  void close() {
    if (cursor != null) {
      cursor.cancel();
      cursor = null;
    }
  }

  /** Returns the lag of the watermark {@code offloadedOffset}, and remembers its timestamp. */
  Lag updateLag(long offloadedOffset, long nowMicros) {
    long recordCount = Math.max(0, log.getCommitOffset() - offloadedOffset);
    if (recordCount == 0) {
      // The log may also be empty or behind, before a takeover or a checkpoint from the owner.
      close();
      isGuessed = true;
    }
    long timestampMicros = recordCount == 0 ? nowMicros : estimateTimestamp(offloadedOffset);
    if (timestampMicros <= nowMicros) {
      knownTimestampMicros = timestampMicros;
    } else if (offloadedOffset != knownOffset) {
      // A future timestamp gives no age, so the lag counts from the watermark's last move.
      knownTimestampMicros = nowMicros;
    }
    knownOffset = offloadedOffset;
    return new Lag(recordCount, Math.max(0, nowMicros - knownTimestampMicros));
  }

  private boolean visitEntry(Entry entry) {
    if (entry.getType() != EntryType.DATA) {
      return true;
    }
    knownOffset = entry.getBaseOffset();
    knownTimestampMicros = entry.getTimestampMicros();
    endGuess();
    return false;
  }

  private void endGuess() {
    isGuessed = false;
    close();
  }

  private long estimateTimestamp(long offset) {
    Entry entry = log.findEntry(LogPosition.atOffset(offset));
    if (entry != null) {
      endGuess();
      return entry.getTimestampMicros();
    }
    if (knownOffset == UNKNOWN_OFFSET) {
      isGuessed = true;
      return log.getCommitTimestampMicros();
    }
    double fraction = (double) (offset - knownOffset) / (log.getCommitOffset() - knownOffset);
    return knownTimestampMicros
        + (long) (fraction * (log.getCommitTimestampMicros() - knownTimestampMicros));
  }
}
