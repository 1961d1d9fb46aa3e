package io.orderbus.broker;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;

/**
 * Estimates the age of the oldest record that is not offloaded. The tail cache of a busy stream
 * drops that record within seconds, so this remembers its timestamp, and interpolates once the
 * watermark moves among records that have left the cache.
 */
final class OffloadLag {
  private static final long UNKNOWN_OFFSET = -1;

  private final StreamLog log;
  private long knownOffset = UNKNOWN_OFFSET;
  private long knownTimestampMicros;

  OffloadLag(StreamLog log) {
    this.log = log;
  }

  /** Returns the lag of the watermark {@code offloadedOffset}, and remembers its timestamp. */
  Lag updateLag(long offloadedOffset, long nowMicros) {
    long recordCount = Math.max(0, log.getCommitOffset() - offloadedOffset);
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

  private long estimateTimestamp(long offset) {
    Entry entry = log.findEntry(LogPosition.atOffset(offset));
    if (entry != null) {
      return entry.getTimestampMicros();
    }
    if (knownOffset == UNKNOWN_OFFSET) {
      return log.getCommitTimestampMicros();
    }
    double fraction = (double) (offset - knownOffset) / (log.getCommitOffset() - knownOffset);
    return knownTimestampMicros
        + (long) (fraction * (log.getCommitTimestampMicros() - knownTimestampMicros));
  }
}
