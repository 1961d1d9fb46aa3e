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

  /**
   * A client's further readers have the reduced minimum, so that all minimums are under 384 MiB.
   */
  private static final int MAX_FULL_WINDOW_COUNT = 64;

  private static final int REDUCED_MIN_BYTES = 64 << 10;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Exceeds the round trip of credit between saturated loops. A limiting window shrinks beyond it.
   */
  private static final long COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private long intervalStartNanos;
  private long intervalStartBytes;
  private final int minBytes;
  private int sizeBytes;

  PrefetchWindow(long nowNanos, int otherReaderCount) {
    intervalStartNanos = nowNanos;
    minBytes = otherReaderCount < MAX_FULL_WINDOW_COUNT ? MIN_BYTES : REDUCED_MIN_BYTES;
    sizeBytes = minBytes;
  }

  /** Credit is granted in steps of at least this size. */
  int getCreditStepBytes() {
    return minBytes / 4;
  }

  /** Returns the size of the window, given the total that the application has consumed. */
  int updateSize(long consumedBytes, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      double coveredBytes =
          (double) (consumedBytes - intervalStartBytes) * COVERED_NANOS / elapsedNanos;
      sizeBytes = (int) Math.max(minBytes, Math.min(MAX_BYTES, coveredBytes));
      intervalStartNanos = nowNanos;
      intervalStartBytes = consumedBytes;
    }
    return sizeBytes;
  }
}
