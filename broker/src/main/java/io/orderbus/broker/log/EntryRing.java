package io.orderbus.broker.log;

import io.orderbus.protocol.log.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run of consecutive entries, with access by index. It owns their buffers. */
final class EntryRing {
  private @Nullable Entry[] slots = new Entry[16];
  private long firstIndex = 1;
  private long nextIndex = 1;

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the index of the last entry, or {@code firstIndex - 1} if there is none. */
  long getLastIndex() {
    return nextIndex - 1;
  }

  Entry get(long index) {
    return Objects.requireNonNull(slots[getSlot(index, slots.length)]);
  }

  void addLast(Entry entry) {
    if (nextIndex - firstIndex == slots.length) {
      @Nullable Entry[] grown = new Entry[2 * slots.length];
      for (long index = firstIndex; index < nextIndex; index++) {
        grown[getSlot(index, grown.length)] = get(index);
      }
      slots = grown;
    }
    slots[getSlot(nextIndex++, slots.length)] = entry;
  }

  void removeFirst() {
    release(firstIndex++);
  }

  void removeLast() {
    release(--nextIndex);
  }

  /** Makes this ring, which must be empty, continue at {@code index}. */
  void restartAt(long index) {
    firstIndex = index;
    nextIndex = index;
  }

  private void release(long index) {
    get(index).bytes().release();
    slots[getSlot(index, slots.length)] = null;
  }

  private static int getSlot(long index, int slotCount) {
    return (int) (index & (slotCount - 1));
  }
}
