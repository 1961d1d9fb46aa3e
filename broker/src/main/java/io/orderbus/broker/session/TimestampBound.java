package io.orderbus.broker.session;

import io.orderbus.broker.log.StreamLog;

/**
 * An upper bound for the timestamps of a stream's records that have left the tail cache. It
 * outlives subscriptions, because a reader that waits keeps subscribing again.
 */
final class TimestampBound {
  private long endOffset;
  private long timestampMicros;

  /** Returns the bound for the uncached {@code offset}. It rises only to cover that offset. */
  long extendTo(long offset, StreamLog log) {
    if (offset >= endOffset) {
      endOffset = log.getFirstCachedOffset();
      timestampMicros = log.getFirstCachedTimestampMicros();
    }
    return timestampMicros;
  }
}
