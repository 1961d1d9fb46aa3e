package io.orderbus.transport;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A delay that doubles with each failure, from {@code minNanos} to {@code maxNanos}. It serves as
 * the delay before a retry, or as a hold-down: a period after a failure in which a peer is avoided,
 * so that a flapping one is avoided for longer. Not thread-safe.
 */
public final class Backoff {
  private final long minNanos;
  private final long maxNanos;
  private int failureCount;
  private long holdDownStartNanos;

  public Backoff(long minNanos, long maxNanos) {
    if (minNanos <= 0 || maxNanos < minNanos) {
      throw new IllegalArgumentException(
          "minNanos=%d must be positive and at most maxNanos=%d".formatted(minNanos, maxNanos));
    }
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
  }

  public Backoff(Duration min, Duration max) {
    this(min.toNanos(), max.toNanos());
  }

  /**
   * Returns from half of {@code delayNanos} to all of it, so that processes do not retry together.
   */
  public static long applyJitter(long delayNanos, RandomGenerator random) {
    return random.nextLong(delayNanos / 2, delayNanos);
  }

  /** Returns the delay after a failure that follows {@code earlierFailureCount} others. */
  public long computeDelayNanos(int earlierFailureCount) {
    return (long) Math.min(Math.scalb((double) minNanos, earlierFailureCount), (double) maxNanos);
  }

  /** Returns the delay after the last failure, or 0 if there was none since the last reset. */
  public long getDelayNanos() {
    return failureCount == 0 ? 0 : computeDelayNanos(failureCount - 1);
  }

  /** Counts a failure, and returns the delay after it. */
  public long increaseDelay() {
    if (getDelayNanos() < maxNanos) {
      failureCount++;
    }
    return getDelayNanos();
  }

  public void reset() {
    failureCount = 0;
  }

  /**
   * Starts a hold-down after a failure, or restarts the current one. A new one is twice as long as
   * the last, unless that ended at least twice {@code maxNanos} ago.
   *
   * @return whether the hold-down is new
   */
  public boolean startHoldDown(long nowNanos) {
    boolean isNew = !isHeldDown(nowNanos);
    if (isNew) {
      if (getNanosSinceHoldDown(nowNanos) / 2 >= maxNanos) {
        reset();
      }
      increaseDelay();
    }
    restartHoldDown(nowNanos);
    return isNew;
  }

  /** Repeats the last hold-down, if any, so that it counts from the end of a long failure. */
  public void restartHoldDown(long nowNanos) {
    holdDownStartNanos = nowNanos;
  }

  public boolean isHeldDown(long nowNanos) {
    return getNanosSinceHoldDown(nowNanos) < 0;
  }

  /** Returns a negative value during a hold-down, and {@code Long.MAX_VALUE} if there was none. */
  public long getNanosSinceHoldDown(long nowNanos) {
    return failureCount == 0 ? Long.MAX_VALUE : nowNanos - holdDownStartNanos - getDelayNanos();
  }
}
