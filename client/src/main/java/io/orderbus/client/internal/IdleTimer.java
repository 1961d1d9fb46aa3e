package io.orderbus.client.internal;

/** Measures, in a participant's ticks, for how long it has had no event. */
final class IdleTimer {
  private static final long IDLE_DELAY_NANOS = 9 * ClientContext.TICK_NANOS;
  private static final long NO_TICK = -1;

  private long firstTickNanos;
  private long elapsedNanos = NO_TICK;

  void handleTick(long nowNanos) {
    if (elapsedNanos == NO_TICK) {
      firstTickNanos = nowNanos;
    }
    elapsedNanos = nowNanos - firstTickNanos;
  }

  /** Returns whether the participant may get fewer ticks. */
  boolean isIdle() {
    return hasElapsed(IDLE_DELAY_NANOS);
  }

  boolean hasElapsed(long durationNanos) {
    return elapsedNanos >= durationNanos;
  }

  void restart() {
    elapsedNanos = NO_TICK;
  }
}
