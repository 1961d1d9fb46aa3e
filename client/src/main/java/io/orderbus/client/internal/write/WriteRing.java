package io.orderbus.client.internal.write;

import io.orderbus.transport.EventLoop;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Carries writes from any number of application threads to the event loop, off-heap and without a
 * lock. The loop moves each write to its producer's queue at once, so a producer that cannot
 * transmit occupies no space here. A burst that outruns the loop continues in an {@link
 * OverflowQueue}.
 *
 * <p>A thread claims a range by advancing {@code tail}, fills it, and publishes it by storing its
 * length, which is 0 until then. A negative length marks a range to skip. The loop zeroes what it
 * has consumed before it advances {@code head}.
 */
public final class WriteRing {
  /** Returned by {@link #tryClaim} when the write must use {@link #addToOverflow}. */
  public static final int FULL = -1;

  /** Holds the largest write at any position, or 170 ms of 200-byte records at 200,000/s. */
  public static final int CAPACITY_BYTES = 8 << 20;

  /** For a process with many clients; see {@link MemoryBudget#addClient}. */
  public static final int SMALL_CAPACITY_BYTES = 128 << 10;

  private static final int ALIGNMENT_BYTES = 8;
  private static final byte[] ZEROS = new byte[4096];
  private static final VarHandle LENGTH =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  // The garbage collector frees this buffer, because a thread may append while the client closes.
  private final ByteBuffer buffer;
  private final ByteBuffer view;
  private final int capacityBytes;
  private final AtomicLong head = new AtomicLong();
  private final AtomicLong tail = new AtomicLong();
  private final AtomicBoolean drainRequested = new AtomicBoolean();
  private final Runnable drainTask = this::drainWrites;
  private final OverflowQueue overflow;
  private final EventLoop eventLoop;
  private final Consumer<ByteBuffer> handler;

  /**
   * Creates an empty ring.
   *
   * @param capacityBytes a power of two
   * @param handler gets each write on the event loop, as the remaining bytes of a reused buffer
   */
  public WriteRing(EventLoop eventLoop, int capacityBytes, Consumer<ByteBuffer> handler) {
    this.capacityBytes = capacityBytes;
    this.buffer =
        ByteBuffer.allocateDirect(capacityBytes + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
    this.view = buffer.duplicate();
    this.overflow = new OverflowQueue(eventLoop.getAllocator());
    this.eventLoop = eventLoop;
    this.handler = handler;
  }

  /** Returns the buffer in which to fill a claimed range, with absolute methods only. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  /** Returns whether a write of {@code length} fits at any position of the empty ring. */
  public boolean canHold(int length) {
    return length <= capacityBytes / 2;
  }

  /**
   * Returns the index of a range that the caller must publish or discard, or {@link #FULL}.
   * Thread-safe.
   */
  public int tryClaim(int length) {
    int alignedLength = alignLength(length);
    while (true) {
      long position = tail.get();
      int index = toIndex(position);
      int padding = index + alignedLength > capacityBytes ? capacityBytes - index : 0;
      long newTail = position + padding + alignedLength;
      if (newTail - head.get() > capacityBytes || overflow.isActive()) {
        return FULL;
      }
      if (tail.compareAndSet(position, newTail)) {
        if (padding == 0) {
          return index;
        }
        LENGTH.setRelease(buffer, index, -padding);
        return 0;
      }
    }
  }

  /** Stores the length of a claimed and filled range, and wakes the event loop. Thread-safe. */
  public void publish(int index, int length) {
    // Volatile, so that the flag is read after it: a drain that cleared the flag sees this write.
    LENGTH.setVolatile(buffer, index, length);
    requestDrain();
  }

  /** Makes the event loop skip a claimed range, which may be partly filled. Thread-safe. */
  public void discardRange(int index, int length) {
    publish(index, -length);
  }

  /** Adds the write that {@code encoder} puts at index 0, unless that throws. Thread-safe. */
  public void addToOverflow(int length, Consumer<ByteBuffer> encoder) {
    try {
      overflow.addWrite(length, encoder);
    } finally {
      requestDrain();
    }
  }

  private void requestDrain() {
    if (!drainRequested.get() && drainRequested.compareAndSet(false, true)) {
      eventLoop.execute(drainTask);
    }
  }

  /** Consumes the writes claimed so far, up to the first that is not published yet. */
  public void drainWrites() {
    drainRequested.set(false);
    // Some are left only after a fatal error in the handler.
    overflow.drainTakenWrites(handler);
    drainRing();
    if (overflow.isActive()) {
      overflow.tryTakeWrites(() -> head.get() == tail.get());
      overflow.drainTakenWrites(handler);
    }
  }

  private void drainRing() {
    long position = head.get();
    long end = tail.get();
    try {
      while (position < end) {
        int index = toIndex(position);
        int length = (int) LENGTH.getVolatile(buffer, index);
        if (length == 0) {
          break;
        }
        if (length > 0) {
          handler.accept(view.limit(index + length).position(index));
        }
        zeroRange(index, Math.abs(length));
        position += alignLength(Math.abs(length));
      }
    } finally {
      head.lazySet(position);
    }
  }

  private void zeroRange(int index, int length) {
    for (int done = 0; done < length; done += ZEROS.length) {
      buffer.put(index + done, ZEROS, 0, Math.min(ZEROS.length, length - done));
    }
  }

  private int toIndex(long position) {
    return (int) position & (capacityBytes - 1);
  }

  private static int alignLength(int length) {
    return (length + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }
}
