package io.orderbus.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * How much a reader prefetches: what its application consumes in 400 ms, at the rate of the last
 * 100 ms, within bounds. With a fixed window, a busy broker's round trip would limit a reader to
 * less than its stream's rate. See journal/reader-window.md.
 */
final class PrefetchWindow {
  static final int MIN_BYTES = 2 << 20;
  static final int MAX_BYTES = 64 << 20;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Exceeds the round trip of credit between saturated loops. A limiting window shrinks beyond it.
   */
  private static final long COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private long intervalStartNanos;
  private long intervalStartBytes;
  private int sizeBytes = MIN_BYTES;

  PrefetchWindow(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  /** Returns the size of the window, given the total that the application has consumed. */
  int updateSize(long consumedBytes, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      double coveredBytes =
          (double) (consumedBytes - intervalStartBytes) * COVERED_NANOS / elapsedNanos;
      sizeBytes = (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, coveredBytes));
      intervalStartNanos = nowNanos;
      intervalStartBytes = consumedBytes;
    }
    return sizeBytes;
  }
}
