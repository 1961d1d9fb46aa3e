package io.orderbus.protocol.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map whose key is a stream id and a producer epoch, for the lookup of each batch. That allocates
 * nothing and reads two arrays, where nested maps had twice the cache misses. It uses linear
 * probing, and is at most half full. Not thread-safe.
 */
public final class ProducerEpochMap<V> {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** The stream id and the epoch of each slot. */
  private long[] keys = new long[4];

  private @Nullable Object[] values = new Object[2];
  private int size;

  public int size() {
    return size;
  }

  public @Nullable V get(int streamId, long producerEpoch) {
    return getValue(findSlot(streamId, producerEpoch));
  }

  public void put(int streamId, long producerEpoch, V value) {
    if (2 * (size + 1) > values.length) {
      doubleSlots();
    }
    int slot = findSlot(streamId, producerEpoch);
    size += values[slot] == null ? 1 : 0;
    setSlot(slot, streamId, producerEpoch, value);
  }

  /** Returns the removed value, if there was one. */
  public @Nullable V remove(int streamId, long producerEpoch) {
    int slot = findSlot(streamId, producerEpoch);
    V removed = getValue(slot);
    if (removed != null) {
      size--;
      values[slot] = null;
      // The empty slot would end the search for the following keys.
      for (int next = wrapSlot(slot + 1); values[next] != null; next = wrapSlot(next + 1)) {
        Object moved = values[next];
        values[next] = null;
        insertValue(keys[2 * next], keys[2 * next + 1], moved);
      }
    }
    return removed;
  }

  /** Returns a copy, in an order that depends only on the calls so far. */
  public List<V> listValues() {
    List<V> list = new ArrayList<>(size);
    for (int slot = 0; slot < values.length; slot++) {
      V value = getValue(slot);
      if (value != null) {
        list.add(value);
      }
    }
    return list;
  }

  /** Returns the slot of the key, or else the empty slot at which its search ends. */
  private int findSlot(long streamId, long producerEpoch) {
    long hash = (producerEpoch + streamId * GOLDEN_RATIO) * GOLDEN_RATIO;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(values.length - 1L));
    while (values[slot] != null
        && (keys[2 * slot] != streamId || keys[2 * slot + 1] != producerEpoch)) {
      slot = wrapSlot(slot + 1);
    }
    return slot;
  }

  private void doubleSlots() {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    keys = new long[2 * oldKeys.length];
    values = new Object[2 * oldValues.length];
    for (int slot = 0; slot < oldValues.length; slot++) {
      if (oldValues[slot] != null) {
        insertValue(oldKeys[2 * slot], oldKeys[2 * slot + 1], oldValues[slot]);
      }
    }
  }

  private void insertValue(long streamId, long producerEpoch, @Nullable Object value) {
    setSlot(findSlot(streamId, producerEpoch), streamId, producerEpoch, value);
  }

  private void setSlot(int slot, long streamId, long producerEpoch, @Nullable Object value) {
    keys[2 * slot] = streamId;
    keys[2 * slot + 1] = producerEpoch;
    values[slot] = value;
  }

  private int wrapSlot(int slot) {
    return slot & (values.length - 1);
  }

  @SuppressWarnings("unchecked") // Only put adds a value.
  private @Nullable V getValue(int slot) {
    return (V) values[slot];
  }
}
