package io.orderbus.node.background;

import java.util.concurrent.TimeUnit;

/**
 * The rate of a node's background work: a minimum that exceeds the rate of its appends, so that a
 * backlog ends, plus a surplus that halves whenever their delay is well above its baseline.
 */
final class BackgroundRate {
  /** The minimum of an idle node, and the additive increase of the surplus. */
  private static final double BASE_BYTES_PER_SECOND = 4e6;

  private static final double MIN_MULTIPLE_OF_APPEND_RATE = 1.5;

  /** A backlog starts with this surplus. It grows further only while half of the rate is used. */
  private static final double INITIAL_SURPLUS_BYTES_PER_SECOND = 128e6;

  /** From this rate of appends on, a broker's loop is never idle. */
  private static final double LOADED_BYTES_PER_SECOND = 25e6;

  /** Under load, a backlog then lasts about as long as the outage that has caused it. */
  private static final double MAX_OFFLOAD_MULTIPLE_OF_APPEND_RATE = 2;

  /** Appends are delayed if they take this much longer than twice the baseline. */
  private static final long DELAY_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  // The time constants of the baseline. It moves slowly while the surplus may cause the delay.
  private static final int BASELINE_SAMPLE_COUNT = 16;
  private static final int BACKLOG_BASELINE_SAMPLE_COUNT = 512;

  private double minBytesPerSecond = BASE_BYTES_PER_SECOND;
  private double surplusBytesPerSecond = INITIAL_SURPLUS_BYTES_PER_SECOND;
  private double baselineNanos;
  private double maxOffloadBytesPerSecond = Double.POSITIVE_INFINITY;

  /**
   * Returns infinity unless the node is loaded. Most of offload's cost is on other threads and
   * nodes, where it delays the slowest appends long before their usual delay doubles.
   */
  double getMaxOffloadBytesPerSecond() {
    return maxOffloadBytesPerSecond;
  }

  double getMinBytesPerSecond() {
    return minBytesPerSecond;
  }

  double getBytesPerSecond() {
    return minBytesPerSecond + surplusBytesPerSecond;
  }

  /** Takes the measurements of one interval. {@code delayNanos} is 0 if it is unknown. */
  void addSample(long delayNanos, double appendBytesPerSecond, double usedBytesPerSecond) {
    minBytesPerSecond = BASE_BYTES_PER_SECOND + MIN_MULTIPLE_OF_APPEND_RATE * appendBytesPerSecond;
    maxOffloadBytesPerSecond =
        appendBytesPerSecond < LOADED_BYTES_PER_SECOND
            ? Double.POSITIVE_INFINITY
            : BASE_BYTES_PER_SECOND + MAX_OFFLOAD_MULTIPLE_OF_APPEND_RATE * appendBytesPerSecond;
    if (baselineNanos > 0 && delayNanos > 2 * baselineNanos + DELAY_TOLERANCE_NANOS) {
      surplusBytesPerSecond /= 2;
    } else {
      double limit =
          Math.max(
              INITIAL_SURPLUS_BYTES_PER_SECOND,
              Math.max(2 * usedBytesPerSecond - minBytesPerSecond, surplusBytesPerSecond * 7 / 8));
      surplusBytesPerSecond =
          Math.min(surplusBytesPerSecond * 9 / 8 + BASE_BYTES_PER_SECOND, limit);
    }
    if (delayNanos > 0) {
      updateBaseline(delayNanos, usedBytesPerSecond > minBytesPerSecond + BASE_BYTES_PER_SECOND);
    }
  }

  private void updateBaseline(long delayNanos, boolean usesSurplus) {
    if (baselineNanos == 0) {
      baselineNanos = (double) delayNanos;
    }
    // One stall counts as no more than twice the baseline.
    double changeNanos = Math.min(delayNanos - baselineNanos, baselineNanos);
    baselineNanos +=
        changeNanos / (usesSurplus ? BACKLOG_BASELINE_SAMPLE_COUNT : BASELINE_SAMPLE_COUNT);
  }
}
