package io.orderbus.broker.targets;

import io.orderbus.node.TickClock;
import java.util.concurrent.TimeUnit;

/**
 * Limits the padding in flight on a path to its bandwidth-delay product, by the minimum round-trip
 * time. A queue on the path then slows the padding down, which so displaces little other traffic.
 */
public final class ProbeWindow {
  /** A route can become longer, so the next sample replaces a minimum of this age. */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final TickClock clock;
  private long minRoundTripNanos;
  private long expiryNanos = Long.MIN_VALUE;

  public ProbeWindow(TickClock clock) {
    this.clock = clock;
  }

  public void recordRoundTrip(long roundTripNanos) {
    if (roundTripNanos <= minRoundTripNanos || clock.getTimeNanos() >= expiryNanos) {
      minRoundTripNanos = roundTripNanos;
      expiryNanos = clock.getTimeNanos() + MAX_SAMPLE_AGE_NANOS;
    }
  }

  /** Returns how many rounds, each of {@code roundNanos}, may be unanswered. It is at least 1. */
  public long getRoundCount(long roundNanos) {
    return 1 + minRoundTripNanos / roundNanos;
  }
}
