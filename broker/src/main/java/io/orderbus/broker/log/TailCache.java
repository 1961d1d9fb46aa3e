package io.orderbus.broker.log;

import io.orderbus.protocol.log.BatchReader;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The memory budget that the logs of all of a broker's streams share. */
public final class TailCache {
  /**
   * A slow stream takes longer to fill an object than the others take to fill the cache. So it
   * keeps its unoffloaded entries up to this fraction of the capacity, which is two objects by
   * default.
   */
  private static final int UNOFFLOADED_RESERVE_DIVISOR = 32;

  private final long capacityBytes;

  /** A log's position in the order of eviction, as of its last change. */
  static final class Slot {
    private final StreamLog log;
    private final long sequence;
    private boolean holdsEntries;
    private boolean isEvictable;

    /** Whether the log is within the reserve for unoffloaded entries, and so evicted last. */
    private boolean isDeferred;

    private long timestampMicros;

    private Slot(StreamLog log, long sequence) {
      this.log = log;
      this.sequence = sequence;
    }
  }

  /** The slots of the logs that hold committed entries. */
  private final Set<Slot> slots = new LinkedHashSet<>();

  /** Those of them that exceed their part of the reserved half, in the order of eviction. */
  private final NavigableSet<Slot> evictableSlots =
      new TreeSet<>(
          Comparator.<Slot, Boolean>comparing(slot -> slot.isDeferred)
              .thenComparingLong(slot -> slot.timestampMicros)
              .thenComparingLong(slot -> slot.sequence));

  private long createdSlotCount;

  /** The least size of {@code slots} since all of them were ranked. */
  private int rankedSlotCount;

  private final BatchIndex batchIndex;
  private final BatchReader batchReader = new BatchReader();
  private long committedBytes;
  private long uncommittedBytes;
  private long orderedBytes;

  /** Limits the committed entries to {@code capacityBytes}. Owners limit the uncommitted ones. */
  public TailCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.batchIndex = new BatchIndex(capacityBytes);
  }

  /** Returns the reader that all commits share, and which so stays in the CPU cache. */
  BatchReader getBatchReader() {
    return batchReader;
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

  Slot createSlot(StreamLog log) {
    return new Slot(log, createdSlotCount++);
  }

  /** Ranks a log after a change of its entries, its watermark or its role. */
  void updateSlot(Slot slot) {
    StreamLog log = slot.log;
    long byteCount = log.getCommittedBytes();
    if (slot.holdsEntries != (byteCount > 0)) {
      slot.holdsEntries = byteCount > 0;
      if (slot.holdsEntries) {
        slots.add(slot);
      } else {
        slots.remove(slot);
      }
      rankedSlotCount = Math.min(rankedSlotCount, slots.size());
    }
    boolean isEvictable = exceedsReserve(log);
    boolean isDeferred =
        byteCount <= capacityBytes / UNOFFLOADED_RESERVE_DIVISOR
            && log.isFirstEntryAwaitingOffload();
    long timestampMicros = log.getFirstCachedTimestampMicros();
    if (isEvictable != slot.isEvictable
        || isDeferred != slot.isDeferred
        || timestampMicros != slot.timestampMicros) {
      if (slot.isEvictable) {
        evictableSlots.remove(slot);
      }
      slot.isEvictable = isEvictable;
      slot.isDeferred = isDeferred;
      slot.timestampMicros = timestampMicros;
      if (isEvictable) {
        evictableSlots.add(slot);
      }
    }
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
      // Each further log shrinks the others' parts. An eighth more of them is worth a scan.
      if (slots.size() > rankedSlotCount + rankedSlotCount / 8) {
        slots.forEach(this::updateSlot);
        rankedSlotCount = slots.size();
      }
      Slot oldest = evictableSlots.first();
      if (exceedsReserve(oldest.log)) {
        // A step is small enough not to delay an acknowledgement.
        // It leaves a small log its newest entries, which a target may still lack.
        oldest.log.evict(Math.min(capacityBytes / 2048, oldest.log.getCommittedBytes() / 8));
      } else {
        updateSlot(oldest);
      }
    }
  }

  private boolean exceedsReserve(StreamLog log) {
    return log.getCommittedBytes() * slots.size() > capacityBytes / 2;
  }
}
