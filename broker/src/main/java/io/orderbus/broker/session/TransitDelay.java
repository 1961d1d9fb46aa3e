package io.orderbus.broker.session;

/**
 * How long a client's message was queued before this broker read it: the difference of the two
 * clocks, less the smallest difference so far.
 */
final class TransitDelay {
  /** The smallest difference rises by this fraction of the elapsed time, for the clocks' drift. */
  private static final int DRIFT_DIVISOR = 1000;

  /** A longer delay is taken for a jump of the client's clock. */
  private static final long MAX_DELAY_NANOS = 5_000_000_000L;

  private boolean hasSample;
  private long minDifferenceNanos;
  private long lastArrivalNanos;

  /** Returns the delay of a message, or 0 if {@code sendNanos} is 0. */
  long measureDelayNanos(long sendNanos, long arrivalNanos) {
    long differenceNanos = arrivalNanos - sendNanos;
    long delayNanos = differenceNanos - minDifferenceNanos - (arrivalNanos - lastArrivalNanos) / DRIFT_DIVISOR;
    if (!hasSample || sendNanos == 0 || delayNanos < 0 || delayNanos > MAX_DELAY_NANOS) {
      delayNanos = 0;
    }
    hasSample = sendNanos != 0;
    minDifferenceNanos = differenceNanos - delayNanos;
    lastArrivalNanos = arrivalNanos;
    return delayNanos;
  }
}
