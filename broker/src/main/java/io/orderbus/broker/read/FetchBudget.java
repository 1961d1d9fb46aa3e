package io.orderbus.broker.read;

/** Bounds the memory of the fetched entries that all subscriptions of a broker hold. */
public final class FetchBudget {
  private static final long CAPACITY_BYTES = 32 << 20;

  private long usedBytes;

  void addBytes(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  /** Paused cursors get half of the capacity, so they cannot starve those that make progress. */
  boolean hasCapacity(boolean isPaused) {
    return usedBytes < (isPaused ? CAPACITY_BYTES / 2 : CAPACITY_BYTES);
  }
}
