package io.orderbus.broker.log;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** The memory budget that the logs of all of a broker's streams share. */
public final class TailCache {
  private final long capacityBytes;
  private final Set<StreamLog> logs = new LinkedHashSet<>();
  private long committedBytes;
  private long uncommittedBytes;
  private long orderedBytes;

  /** Limits the committed entries to {@code capacityBytes}. Owners limit the uncommitted ones. */
  public TailCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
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

  /** Evicts from the largest log, so that a busy stream cannot displace an idle one's tail. */
  void evictExcess() {
    while (committedBytes > capacityBytes) {
      // A step is large enough to make the search for the largest log rare, and small enough not
      // to delay an acknowledgement.
      Collections.max(logs, Comparator.comparingLong(StreamLog::getCommittedBytes))
          .evict(capacityBytes / 2048);
    }
  }
}
