package io.orderbus.broker.owner;

/**
 * Spaces out the empty entries that advance readers' watermarks while a stream takes no records.
 * They would use up the targets' reserve for control entries. The interval grows with the outage,
 * so their number is logarithmic in its duration, and a merge still advances.
 */
final class WatermarkLimit {
  /** The interval is this fraction of the outage so far. */
  private static final int INTERVAL_DIVISOR = 8;

  private long outageStartNanos;
  private long lastEntryNanos;

  void startOutage(long nowNanos) {
    outageStartNanos = nowNanos;
    lastEntryNanos = nowNanos;
  }

  /** Call it only during an outage. */
  boolean tryAddEntry(long nowNanos) {
    if (nowNanos - lastEntryNanos < (nowNanos - outageStartNanos) / INTERVAL_DIVISOR) {
      return false;
    }
    lastEntryNanos = nowNanos;
    return true;
  }
}
