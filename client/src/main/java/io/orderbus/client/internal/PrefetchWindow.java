package io.orderbus.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * How much a reader prefetches: what its application has consumed in the last 100 ms, within
 * bounds. With a fixed window, a busy broker's round trip would limit a reader to less than its
 * stream's rate. See journal/reader-window.md.
 */
final class PrefetchWindow {
  static final int MIN_BYTES = 2 << 20;
  static final int MAX_BYTES = 16 << 20;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
      double intervalBytes =
          (double) (consumedBytes - intervalStartBytes) * INTERVAL_NANOS / elapsedNanos;
      sizeBytes = (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, intervalBytes));
      intervalStartNanos = nowNanos;
      intervalStartBytes = consumedBytes;
    }
    return sizeBytes;
  }
}
