package io.orderbus.archive.s3;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a process's writes once the server answers many with {@code SlowDown}. All brokers share
 * the server's limit, so each lowers its rate by a factor and raises it gradually, as TCP does.
 * Thread-safe. See journal/offload-requests.md.
 */
final class WritePacer {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double DECREASE_FACTOR = 0.7;

  /** Servers refuse a few writes at any rate. Reacting to those would starve offload. */
  private static final double MIN_REFUSED_SHARE = 0.15;

  private static final double MIN_REFUSAL_COUNT = 3;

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

  /** The refusals of one second count once, since their writes were sent at the same rate. */
  synchronized void recordSlowDown(long nowNanos) {
    decayRecentRates(nowNanos);
    recentRefusalRate++;
    if (recentRefusalRate < Math.max(MIN_REFUSAL_COUNT, MIN_REFUSED_SHARE * recentRate)) {
      return;
    }
    if (decreasedRate == 0) {
      nextWriteNanos = nowNanos;
      decreaseRate(recentRate, nowNanos);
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

  private void decayRecentRates(long nowNanos) {
    // Concurrent callers can pass their times out of order.
    double weight = Math.exp((double) Math.min(0, recentRateNanos - nowNanos) / SECOND_NANOS);
    recentRate *= weight;
    recentRefusalRate *= weight;
    recentRateNanos = nowNanos;
  }
}
