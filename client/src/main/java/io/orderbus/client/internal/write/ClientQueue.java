package io.orderbus.client.internal.write;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The memory limit that all producers of a client share. A producer may hold a multiple of the
 * unused part, so those of a stalled stream leave space for the others. The event loop counts the
 * bytes, and application threads read a value that changes rarely, so an append writes no cache
 * line for it. Writes that are still in the {@link WriteRing} are not counted.
 */
public final class ClientQueue {
  private static final int UNUSED_BYTES_FACTOR = 8;

  /** The limit is published again after a change of this fraction of the unused part. */
  private static final int STEP_COUNT = 64;

  /** The other elements of {@link #limit} keep it off the cache line of {@link #usedBytes}. */
  private static final int LIMIT_INDEX = 8;

  private final long capacityBytes;
  private final AtomicLongArray limit = new AtomicLongArray(2 * LIMIT_INDEX);
  private long usedBytes;
  private long publishedUsedBytes;

  public ClientQueue(long capacityBytes) {
    this.capacityBytes = Math.min(capacityBytes, Long.MAX_VALUE / UNUSED_BYTES_FACTOR);
    publishLimit();
  }

  /** Returns the backlog at which a producer accepts no write. Thread-safe. */
  long getProducerLimitBytes() {
    return limit.get(LIMIT_INDEX);
  }

  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - publishedUsedBytes) > (capacityBytes - usedBytes) / STEP_COUNT) {
      publishLimit();
    }
  }

  private void publishLimit() {
    publishedUsedBytes = usedBytes;
    limit.set(LIMIT_INDEX, UNUSED_BYTES_FACTOR * (capacityBytes - usedBytes));
  }
}
