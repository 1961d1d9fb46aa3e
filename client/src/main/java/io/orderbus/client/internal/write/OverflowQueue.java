package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The writes that did not fit into the {@link WriteRing}, and all later ones until the event loop
 * has caught up. The producers' gates bound it.
 */
final class OverflowQueue {
  /** Held for one copy. Fair, so that a thread that appends in a loop cannot starve the drain. */
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);

  /** Guarded by {@link #lock}. */
  private WriteQueue addedWrites;

  /** Confined to the event loop. These precede every write that is in the ring. */
  private WriteQueue takenWrites;

  private volatile boolean active;

  OverflowQueue(ByteBufAllocator allocator) {
    this.addedWrites = new WriteQueue(allocator);
    this.takenWrites = new WriteQueue(allocator);
  }

  /** Returns whether a new write must use this queue to stay in order. Thread-safe. */
  boolean isActive() {
    return active;
  }

  /** Adds the write that {@code encoder} puts at index 0, unless that throws. Thread-safe. */
  void addWrite(int length, Consumer<ByteBuffer> encoder) {
    lock.lock();
    try {
      active = true;
      addedWrites.addWrite(length, encoder);
    } finally {
      lock.unlock();
    }
  }

  /** Takes the added writes, unless the ring has earlier ones. Their publication wakes the loop. */
  void tryTakeWrites(BooleanSupplier isRingEmpty) {
    lock.lock();
    try {
      if (isRingEmpty.getAsBoolean()) {
        WriteQueue emptyQueue = takenWrites;
        takenWrites = addedWrites;
        addedWrites = emptyQueue;
        active = false;
      }
    } finally {
      lock.unlock();
    }
  }

  /** Passes the taken writes to {@code handler}, and releases their memory. */
  void drainTakenWrites(Consumer<ByteBuffer> handler) {
    while (!takenWrites.isEmpty()) {
      WriteCursor write = takenWrites.getFirst();
      handler.accept(write.slice(write.getLength()));
      takenWrites.removeFirst();
    }
    takenWrites.clear();
  }
}
