package io.orderbus.archive.s3;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a process's writes once the server has answered one with {@code SlowDown}. All brokers
 * share the server's limit, so each lowers its rate by a factor and raises it gradually, as TCP
 * does. Thread-safe. See journal/offload-requests.md.
 */
final class WritePacer {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double DECREASE_FACTOR = 0.7;

  /** In each second without a refusal, the rate grows by this share, and by one write. */
  private static final double INCREASE_SHARE = 0.05;

  /** A server that refuses everything still gets this many, so that its recovery shows at once. */
  private static final double MIN_WRITES_PER_SECOND = 10;

  /** After this long without a refusal, writes are not paced. */
  private static final long PACING_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The rate directly after the last decrease, or 0 while writes are not paced. */
  private double decreasedRate;

  private long decreaseNanos;
  private long nextWriteNanos;

  /** The number of recent writes, each weighted by e to the minus its age in seconds. */
  private double recentRate;

  private long recentRateNanos;

  /** Returns for how long a write must wait, and reserves its turn. */
  synchronized long reserveWrite(long nowNanos) {
    if (decreasedRate > 0 && nowNanos - decreaseNanos >= PACING_NANOS) {
      decreasedRate = 0;
    }
    long delayNanos = 0;
    if (decreasedRate > 0) {
      delayNanos = Math.max(0, nextWriteNanos - nowNanos);
      nextWriteNanos = nowNanos + delayNanos + (long) (SECOND_NANOS / computeRate(nowNanos));
    }
    recentRate = computeRecentRate(nowNanos) + 1;
    recentRateNanos = nowNanos;
    return delayNanos;
  }

  /** The refusals of one second count once, since their writes were sent at the same rate. */
  synchronized void recordSlowDown(long nowNanos) {
    if (decreasedRate == 0) {
      nextWriteNanos = nowNanos;
      decreaseRate(computeRecentRate(nowNanos), nowNanos);
    } else if (nowNanos - decreaseNanos >= SECOND_NANOS) {
      decreaseRate(computeRate(nowNanos), nowNanos);
    }
  }

  private void decreaseRate(double rate, long nowNanos) {
    decreasedRate = Math.max(MIN_WRITES_PER_SECOND, DECREASE_FACTOR * rate);
    decreaseNanos = nowNanos;
  }

  private double computeRate(long nowNanos) {
    double seconds = (double) (nowNanos - decreaseNanos) / SECOND_NANOS;
    return decreasedRate * Math.pow(1 + INCREASE_SHARE, seconds) + seconds;
  }

  private double computeRecentRate(long nowNanos) {
    return recentRate == 0
        ? 0
        : recentRate * Math.exp((double) (recentRateNanos - nowNanos) / SECOND_NANOS);
  }
}
