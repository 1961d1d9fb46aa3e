package io.orderbus.archive.s3;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a process's writes once the server answers many with {@code SlowDown}. All brokers share
 * the server's limit, so each falls back to its accepted rate, and raises that gradually.
 * Thread-safe. See journal/offload-requests.md.
 */
final class WritePacer {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A decrease sets the rate to this share of the accepted writes. */
  private static final double DECREASE_FACTOR = 0.95;

  /**
   * The rate grows by 63% in this time. So a server that refuses a quarter of the writes at any
   * rate does not lower it from one decrease to the next.
   */
  private static final long MIN_DECREASE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Servers refuse a few writes at any rate. */
  private static final double MIN_REFUSED_SHARE = 0.15;

  /** Fewer in a second do no harm, and are too small a sample of the accepted rate. */
  private static final double MIN_REFUSAL_COUNT = 8;

  /** In each second after a decrease, the rate grows by this share, and by one write. */
  private static final double INCREASE_SHARE = 0.05;

  /** A server that refuses everything still gets this many, so that its recovery shows at once. */
  private static final double MIN_WRITES_PER_SECOND = 10;

  /** After this long without a decrease, writes are not paced. */
  private static final long PACING_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** The rate directly after the last decrease, or 0 while writes are not paced. */
  private double decreasedRate;

  private long decreaseNanos;
  private long nextWriteNanos;

  /** The number of recent writes, each weighted by e to the minus its age in seconds. */
  private double recentRate;

  /** The same for the refused writes. */
  private double recentRefusalRate;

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
    decayRecentRates(nowNanos);
    recentRate++;
    return delayNanos;
  }

  synchronized void recordSlowDown(long nowNanos) {
    decayRecentRates(nowNanos);
    recentRefusalRate++;
    boolean isPaced = decreasedRate > 0;
    if (recentRefusalRate < Math.max(MIN_REFUSAL_COUNT, MIN_REFUSED_SHARE * recentRate)
        || (isPaced && nowNanos - decreaseNanos < MIN_DECREASE_INTERVAL_NANOS)) {
      return;
    }
    nextWriteNanos = isPaced ? nextWriteNanos : nowNanos;
    decreasedRate =
        Math.max(MIN_WRITES_PER_SECOND, DECREASE_FACTOR * (recentRate - recentRefusalRate));
    decreaseNanos = nowNanos;
  }

  private double computeRate(long nowNanos) {
    double seconds = (double) (nowNanos - decreaseNanos) / SECOND_NANOS;
    return decreasedRate * Math.pow(1 + INCREASE_SHARE, seconds) + seconds;
  }

  private void decayRecentRates(long nowNanos) {
    // Concurrent callers can pass their times out of order.
    double weight = Math.exp((double) Math.min(0, recentRateNanos - nowNanos) / SECOND_NANOS);
    recentRate *= weight;
    recentRefusalRate *= weight;
    recentRateNanos = nowNanos;
  }
}
