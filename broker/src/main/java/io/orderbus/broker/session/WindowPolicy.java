package io.orderbus.broker.session;

import io.orderbus.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Sizes a producer's window from its queueing delay. The delay that a window may cause falls with
 * the square root of its size. So each delay has one stable window, and producers that share a
 * bottleneck converge on it, whatever their stream or broker. See journal/credits.md.
 */
final class WindowPolicy {
  static final int MIN_WINDOW_BYTES = 16 << 10;

  /** The queueing delay up to which every producer has the largest window. */
  private static final long FULL_WINDOW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private WindowPolicy() {}

  /**
   * Returns the window after one round trip.
   *
   * @param inFlightBytes the producer's unacknowledged bytes during the round trip
   * @param latencyNanos from a batch's transmission to its acknowledgement
   */
  static int computeWindowBytes(int windowBytes, long inFlightBytes, long latencyNanos, long syncLatencyNanos) {
    // A batch waits for the group commit in progress, and then for its own.
    long unqueuedNanos = 2 * syncLatencyNanos;
    long delayNanos = Math.max(1, latencyNanos - unqueuedNanos);
    if (windowBytes == Limits.MAX_WINDOW_BYTES && delayNanos <= FULL_WINDOW_DELAY_NANOS) {
      return Limits.MAX_WINDOW_BYTES;
    }
    double stableBytes = Limits.MAX_WINDOW_BYTES * StrictMath.pow((double) FULL_WINDOW_DELAY_NANOS / delayNanos, 2);
    double targetNanos =
        unqueuedNanos + FULL_WINDOW_DELAY_NANOS * Math.sqrt((double) Limits.MAX_WINDOW_BYTES / windowBytes);
    // A step to stableBytes would overshoot, since the delay follows the windows.
    double usedBytes = latencyNanos > targetNanos ? (double) Math.min(windowBytes, inFlightBytes) : windowBytes;
    double nextBytes = Math.max(usedBytes * targetNanos / latencyNanos, Math.min(windowBytes, stableBytes));
    return Math.clamp((long) nextBytes, MIN_WINDOW_BYTES, Limits.MAX_WINDOW_BYTES);
  }
}
