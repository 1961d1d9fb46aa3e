package io.orderbus.node;

/**
 * Time that advances only while the event loop runs, in steps of one tick. Timeouts that blame
 * another node use it, so that a node that was itself paused suspects nobody.
 */
public final class TickClock {
  private final long tickNanos;
  private long timeNanos;

  public TickClock(long tickNanos) {
    this.tickNanos = tickNanos;
  }

  public void tick() {
    timeNanos += tickNanos;
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  public long getTickCount() {
    return timeNanos / tickNanos;
  }

  /**
   * Returns the start of the current interval, if intervals follow each other from {@code
   * sinceNanos}.
   */
  public long getIntervalStartNanos(long intervalNanos, long sinceNanos) {
    return timeNanos - (timeNanos - sinceNanos) % intervalNanos;
  }

  public boolean hasElapsed(long durationNanos, long sinceNanos) {
    return timeNanos - sinceNanos >= durationNanos;
  }
}
