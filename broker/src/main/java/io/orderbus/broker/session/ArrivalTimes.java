package io.orderbus.broker.session;

import java.util.Arrays;

/**
 * When a session's unacknowledged batches arrived, in a ring of fixed size. Each slot holds the
 * last sequence of a run of batches, and the arrival time of the run's first batch.
 *
 * <p>While few batches wait, each has its own slot. Beyond that, batches that arrive close together
 * share one, which overstates their latency by up to an eighth of the oldest one's age. A long
 * stall fills the ring, and then later batches share the last slot. No latency is understated.
 */
final class ArrivalTimes {
  /** The result for a batch that reached the log through another session. */
  static final long UNKNOWN_LATENCY = -1;

  private static final int SLOT_COUNT = 64;
  private static final int EXACT_SLOT_COUNT = 32;
  private static final int AGE_DIVISOR = 8;

  private static final long[] NO_SLOTS = {};

  // Slot 0. A session with one batch in flight needs no other, and so no array.
  private long firstSlotSequence;
  private long firstSlotNanos;

  /** The last sequence and the time of each other slot, which so share a cache line. */
  private long[] slots = NO_SLOTS;

  private int oldestIndex;
  private int usedSlotCount;
  private long firstSequence;

  /** Records the arrival of a batch. A retransmitted batch keeps its first arrival time. */
  void addBatch(long baseSequence, long lastSequence, long nowNanos) {
    if (usedSlotCount == 0) {
      oldestIndex = 0; // The first slots are probably still in the cache.
    }
    int newestIndex = (oldestIndex + usedSlotCount - 1) & (SLOT_COUNT - 1);
    if (usedSlotCount == 0) {
      firstSequence = baseSequence;
    } else if (lastSequence <= getSequence(newestIndex)) {
      return;
    } else if (usedSlotCount >= EXACT_SLOT_COUNT
        && (usedSlotCount == SLOT_COUNT
            || nowNanos - getNanos(newestIndex)
                <= (nowNanos - getNanos(oldestIndex)) / AGE_DIVISOR)) {
      setSlot(newestIndex, lastSequence, getNanos(newestIndex));
      return;
    }
    setSlot((newestIndex + 1) & (SLOT_COUNT - 1), lastSequence, nowNanos);
    usedSlotCount++;
  }

  boolean isEmpty() {
    return usedSlotCount == 0;
  }

  /** Removes the batch that ends at {@code lastSequence}, and returns its age in nanoseconds. */
  long removeBatch(long lastSequence, long nowNanos) {
    long latencyNanos = UNKNOWN_LATENCY;
    if (usedSlotCount > 0 && lastSequence >= firstSequence) {
      latencyNanos = nowNanos - getNanos(oldestIndex);
    }
    while (usedSlotCount > 0 && getSequence(oldestIndex) <= lastSequence) {
      oldestIndex = (oldestIndex + 1) & (SLOT_COUNT - 1);
      usedSlotCount--;
    }
    return latencyNanos;
  }

  private long getSequence(int index) {
    return index == 0 ? firstSlotSequence : slots[2 * index];
  }

  private long getNanos(int index) {
    return index == 0 ? firstSlotNanos : slots[2 * index + 1];
  }

  private void setSlot(int index, long lastSequence, long arrivalNanos) {
    if (index == 0) {
      firstSlotSequence = lastSequence;
      firstSlotNanos = arrivalNanos;
      return;
    }
    if (2 * index >= slots.length) {
      slots = Arrays.copyOf(slots, 4 * Integer.highestOneBit(index));
    }
    slots[2 * index] = lastSequence;
    slots[2 * index + 1] = arrivalNanos;
  }
}
