package io.orderbus.client.internal.write;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the writes without an outcome of all producers that share direct memory. Thread-safe.
 *
 * <p>They get half of what the clients' fixed buffers leave. The other half is for the pool's
 * rounding, the sockets, the readers and the application.
 */
public final class MemoryBudget {
  /** Admits the largest write. */
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  /**
   * A producer holds at most this multiple of the unused budget. So the producers of a stalled
   * stream always leave some for the others.
   */
  private static final int MAX_BACKLOG_RATIO = 8;

  private final AtomicLong availableBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long maxDirectBytes) {
    this.availableBytes = new AtomicLong(maxDirectBytes);
  }

  /** Accounts for a client's fixed buffers, or with a negative count for their release. */
  public void addFixedBytes(long byteCount) {
    availableBytes.addAndGet(-byteCount);
  }

  /** Reserves {@code length} for a producer that already holds {@code backlogBytes}. */
  boolean tryReserve(int length, long backlogBytes) {
    long limitBytes = Math.max(MIN_LIMIT_BYTES, availableBytes.get() / 2);
    long unusedBytes = limitBytes - usedBytes.addAndGet(length);
    if (backlogBytes / MAX_BACKLOG_RATIO > unusedBytes) {
      addUsedBytes(-length);
      return false;
    }
    return true;
  }

  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
