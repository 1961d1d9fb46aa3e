package io.orderbus.client.internal.write;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the writes without an outcome of all producers that share direct memory. Thread-safe.
 *
 * <p>They get half of what the clients' fixed buffers leave. The other half is for the pool's
 * rounding, the sockets, the readers and the application.
 */
public final class MemoryBudget {
  /**
   * The fixed buffers of one client.
   *
   * @param residentBytes what it keeps resident in the pool
   */
  public record ClientBuffers(int ringBytes, long residentBytes) {
    /** Without the resident memory, a pause of a few milliseconds would cause a longer one. */
    private static final ClientBuffers LARGE =
        new ClientBuffers(WriteRing.CAPACITY_BYTES, 16 << 20);

    private static final ClientBuffers SMALL = new ClientBuffers(WriteRing.SMALL_CAPACITY_BYTES, 0);
  }

  /** A process has too few cores to keep more clients busy. */
  private static final int MAX_LARGE_CLIENT_COUNT = 32;

  /** Admits the largest write. */
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  /**
   * A producer holds at most this multiple of the unused budget. So the producers of a stalled
   * stream always leave some for the others.
   */
  private static final int MAX_BACKLOG_RATIO = 8;

  private final Semaphore largeClientPermits = new Semaphore(MAX_LARGE_CLIENT_COUNT);
  private final AtomicLong availableBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long maxDirectBytes) {
    this.availableBytes = new AtomicLong(maxDirectBytes);
  }

  /** Returns the buffers that a new client may allocate. They are small if many clients exist. */
  public ClientBuffers addClient() {
    ClientBuffers buffers =
        largeClientPermits.tryAcquire() ? ClientBuffers.LARGE : ClientBuffers.SMALL;
    addFixedBytes(buffers.ringBytes + buffers.residentBytes);
    return buffers;
  }

  /** Takes back the result of {@link #addClient}. */
  public void removeClient(ClientBuffers buffers) {
    addFixedBytes(-buffers.ringBytes - buffers.residentBytes);
    if (buffers.equals(ClientBuffers.LARGE)) {
      largeClientPermits.release();
    }
  }

  /** Accounts for fixed buffers, or with a negative count for their release. */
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
