package io.orderbus.broker.log;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The memory budget that the logs of all of a broker's streams share. */
public final class TailCache {
  /**
   * A slow stream takes longer to fill an object than the others take to fill the cache. So it
   * keeps its unoffloaded entries up to this fraction of the capacity, which is two objects by
   * default.
   */
  private static final int UNOFFLOADED_RESERVE_DIVISOR = 32;

  private final long capacityBytes;

  /** The logs that hold committed entries. */
  private final Set<StreamLog> logs = new LinkedHashSet<>();

  private final BatchIndex batchIndex;
  private long committedBytes;
  private long uncommittedBytes;
  private long orderedBytes;

  /** Limits the committed entries to {@code capacityBytes}. Owners limit the uncommitted ones. */
  public TailCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.batchIndex = new BatchIndex(capacityBytes);
  }

  BatchIndex getBatchIndex() {
    return batchIndex;
  }

  /** Returns the uncommitted bytes of the streams that this broker owns. */
  public long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Returns the total size of the entries that this broker has appended as an owner. */
  public long getOrderedBytes() {
    return orderedBytes;
  }

  void addLog(StreamLog log) {
    logs.add(log);
  }

  void removeLog(StreamLog log) {
    logs.remove(log);
  }

  void addBytes(long committedDelta, long uncommittedDelta) {
    committedBytes += committedDelta;
    uncommittedBytes += uncommittedDelta;
    orderedBytes += Math.max(0, uncommittedDelta);
  }

  /**
   * Evicts the oldest entries first, so that a reader or an offload can lag by the same time on
   * every stream. Half of the capacity is reserved in equal parts, so that a busy stream cannot
   * displace an idle one's tail.
   */
  void evictExcess() {
    while (committedBytes > capacityBytes) {
      long reservedBytes = capacityBytes / 2 / logs.size();
      StreamLog oldest = findOldestLog(reservedBytes, capacityBytes / UNOFFLOADED_RESERVE_DIVISOR);
      if (oldest == null) {
        oldest = findOldestLog(reservedBytes, 0);
      }
      // A step is large enough to make the search for the oldest log rare, and small enough not to
      // delay an acknowledgement.
      Objects.requireNonNull(oldest).evict(capacityBytes / 2048);
    }
  }

  /**
   * Skips the logs within {@code reservedBytes}, or {@code unoffloadedBytes} if offload needs them.
   */
  private @Nullable StreamLog findOldestLog(long reservedBytes, long unoffloadedBytes) {
    StreamLog oldest = null;
    for (StreamLog log : logs) {
      if (log.getCommittedBytes() > reservedBytes
          && (log.getCommittedBytes() > unoffloadedBytes || !log.isFirstEntryAwaitingOffload())
          && (oldest == null
              || log.getFirstCachedTimestampMicros() < oldest.getFirstCachedTimestampMicros())) {
        oldest = log;
      }
    }
    return oldest;
  }
}
