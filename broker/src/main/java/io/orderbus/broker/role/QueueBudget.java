package io.orderbus.broker.role;

/** Bounds the memory of all {@link ProducerQueues} of a broker. */
public final class QueueBudget {
  /**
   * A producer may hold this fraction of the unused budget. So some is always left for a small
   * producer, however many large ones there are.
   */
  private static final int SHARE_DIVISOR = 8;

  private long unusedBytes;

  public QueueBudget(long limitBytes) {
    unusedBytes = limitBytes;
  }

  /** Reserves {@code byteCount} for a producer that already holds {@code queuedBytes}. */
  boolean tryReserve(int byteCount, long queuedBytes) {
    if (queuedBytes * SHARE_DIVISOR >= unusedBytes) {
      return false;
    }
    unusedBytes -= byteCount;
    return true;
  }

  void releaseBytes(long byteCount) {
    unusedBytes += byteCount;
  }
}
