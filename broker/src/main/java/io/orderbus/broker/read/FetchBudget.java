package io.orderbus.broker.read;

import io.orderbus.node.background.WorkClass;

/** Bounds the memory of the fetched entries that all subscriptions of a broker hold. */
public final class FetchBudget {
  private static final long CAPACITY_BYTES = 32 << 20;

  private long usedBytes;

  void addBytes(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  /**
   * Paused cursors get half of the capacity, so they cannot starve those that make progress.
   * Replays leave a quarter to the readers of recent entries.
   */
  boolean hasCapacity(WorkClass workClass, boolean isPaused) {
    int quarterCount = isPaused ? 2 : workClass == WorkClass.REPLAY ? 3 : 4;
    return usedBytes < CAPACITY_BYTES / 4 * quarterCount;
  }
}
