package io.orderbus.client.internal.write;

/**
 * Limits a producer's <em>backlog</em>, the accepted bytes without an outcome, to what can meet its
 * deadline. The broker's windows decide the rate and the shares; this decides only how much may
 * wait for them. Runs once per tick. See journal/credits.md.
 */
public final class BacklogLimit {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A producer that was idle can queue this much while acknowledgements are late. */
  private static final long MIN_LIMIT_BYTES = 256 << 10;

  private enum State {
    /** No write is late, and there is no limit. */
    PROMPT,
    /** The delay may be transient. The limit is the peak of {@code recentBytes} since it began. */
    LATE,
    /** That limit was reached. Until the refusals end, one window is in flight and one waits. */
    OVERLOADED
  }

  private final WriteTimeouts timeouts;
  private State state = State.PROMPT;
  private long limitBytes = NO_LIMIT;

  /** The acknowledged bytes, decayed exponentially: the rate times {@code backlogNanos}. */
  private double recentBytes;

  private long ackedBytes;
  private long lastAckNanos;
  private long lastRefusalNanos;
  private long ageNanos;
  private long latencyNanos;

  public BacklogLimit(WriteTimeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    this.lastAckNanos = nowNanos;
  }

  /** Returns the backlog at which no write is accepted, or {@link #NO_LIMIT}. */
  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the latency of the last acknowledgement, or 0 if it was not late. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /** Records that a write was refused at the limit. */
  public void handleRefusal(long nowNanos) {
    state = State.OVERLOADED;
    lastRefusalNanos = nowNanos;
  }

  /**
   * Takes the producer's state at a tick.
   *
   * @param newAgeNanos the age of the oldest write in the backlog, or 0
   * @param newAckedBytes the total of all acknowledged writes
   */
  public void updateLimit(long nowNanos, long backlogBytes, long newAgeNanos, long newAckedBytes, int windowBytes) {
    if (newAckedBytes > ackedBytes) {
      recentBytes = getRecentBytes(nowNanos) + (double) (newAckedBytes - ackedBytes);
      ackedBytes = newAckedBytes;
      lastAckNanos = nowNanos;
      latencyNanos = ageNanos < timeouts.lateNanos() ? 0 : ageNanos;
    }
    ageNanos = newAgeNanos;
    if (state == State.OVERLOADED && isOverloadContinuing(nowNanos, backlogBytes)) {
      limitBytes = Math.min(2L * windowBytes, getRateLimitBytes(nowNanos));
    } else if (ageNanos < timeouts.lateNanos()) {
      state = State.PROMPT;
      limitBytes = NO_LIMIT;
    } else {
      limitBytes = Math.max(state == State.LATE ? limitBytes : 0, getRateLimitBytes(nowNanos));
      state = State.LATE;
      if (isStalled(nowNanos)) {
        // A stall says nothing about capacity. The margin is for the start of the catch-up.
        limitBytes = Math.max(limitBytes, 2 * backlogBytes);
      }
    }
  }

  private boolean isOverloadContinuing(long nowNanos, long backlogBytes) {
    return backlogBytes >= limitBytes || nowNanos - lastRefusalNanos < timeouts.backlogNanos() / 2;
  }

  /** Returns whether nothing was acknowledged for most of the oldest write's wait. */
  private boolean isStalled(long nowNanos) {
    return nowNanos - lastAckNanos >= ageNanos / 4 * 3;
  }

  private long getRateLimitBytes(long nowNanos) {
    return Math.max(MIN_LIMIT_BYTES, (long) getRecentBytes(nowNanos));
  }

  private double getRecentBytes(long nowNanos) {
    return recentBytes / (1 + (double) (nowNanos - lastAckNanos) / timeouts.backlogNanos());
  }
}
