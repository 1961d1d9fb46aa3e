package io.orderbus.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * Makes an event loop's CPU time follow its load. An iteration has a fixed cost for each socket,
 * and each of its packets wakes a peer. So a loop that exceeds its share of a core pauses between
 * iterations, and the next one takes a larger batch. A loop below its share never pauses. See
 * journal/loop-pacing.md. Confined to the loop's thread.
 */
final class LoopPacer {
  /**
   * How much CPU time a loop may use.
   *
   * @param baseShare of a core, whatever the input
   * @param cpuNanosPerInputByte raises the share with the rate of input, up to a whole core
   * @param maxPeriodNanos bounds an iteration plus its pause, so a saturated loop never pauses
   */
  record Budget(double baseShare, double cpuNanosPerInputByte, long maxPeriodNanos) {
    /** For a loop that shares its cores with an application. A reader of 85 MB/s never pauses. */
    static final Budget SHARED = new Budget(0.15, 10, 800_000);

    /** For the loops that an order passes five times. An input of 25 MB/s gets a whole core. */
    static final Budget DEDICATED = new Budget(0.25, 30, 500_000);
  }

  /** The unused CPU time that a loop saves up, so that a short burst is not delayed. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long INPUT_RATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Budget budget;
  private double share;
  private long creditNanos = MAX_CREDIT_NANOS;
  private long lastEndNanos;
  private long intervalStartNanos;
  private long inputBytes;

  LoopPacer(Budget budget, long nowNanos) {
    this.budget = budget;
    this.share = budget.baseShare;
    this.lastEndNanos = nowNanos;
    this.intervalStartNanos = nowNanos;
  }

  void recordInput(int byteCount) {
    inputBytes += byteCount;
  }

  /** Returns whether the input justifies a whole core. */
  boolean hasFullShare() {
    return share >= 1;
  }

  /** Charges an iteration, and returns how long the loop must pause after it. */
  long finishIteration(long startNanos, long endNanos) {
    updateShare(endNanos);
    long workNanos = endNanos - startNanos;
    long earnedNanos = (long) ((endNanos - lastEndNanos) * share);
    long maxPauseNanos = Math.max(0, budget.maxPeriodNanos - workNanos);
    lastEndNanos = endNanos;
    creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + earnedNanos - workNanos);
    // Debt that one pause cannot repay is forgiven, so the pauses end with the load.
    creditNanos = Math.max(creditNanos, (long) (-maxPauseNanos * share));
    return Math.max(0, (long) (-creditNanos / share));
  }

  private void updateShare(long nowNanos) {
    long intervalNanos = nowNanos - intervalStartNanos;
    if (intervalNanos >= INPUT_RATE_INTERVAL_NANOS) {
      share =
          Math.min(1, budget.baseShare + inputBytes * budget.cpuNanosPerInputByte / intervalNanos);
      inputBytes = 0;
      intervalStartNanos = nowNanos;
    }
  }
}
