package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills the calling thread's arena of Netty's pool with resident memory. On a virtual machine, the
 * first write to a new 4 MiB chunk can stall a thread for 20 ms; see journal/latency.md.
 */
public final class MemoryReserve {
  /** Larger than what a thread caches, so a released buffer returns to its chunk. */
  private static final int BUFFER_BYTES = 64 << 10;

  private static final int DEFAULT_PIN_INTERVAL_BYTES = 2 << 20;

  private final ByteBufAllocator allocator;
  private final int pinIntervalBytes;
  private final List<ByteBuf> pinnedBuffers = new ArrayList<>();

  MemoryReserve(ByteBufAllocator allocator) {
    this(allocator, DEFAULT_PIN_INTERVAL_BYTES);
  }

  /**
   * Netty frees an empty chunk, so one buffer in each {@code pinIntervalBytes} stays allocated.
   * That must divide the size of a chunk, and no larger buffer fits in the reserve.
   */
  public MemoryReserve(ByteBufAllocator allocator, int pinIntervalBytes) {
    this.allocator = allocator;
    this.pinIntervalBytes = pinIntervalBytes;
  }

  /** Reserves {@code byteCount} bytes, unless this reserve has some. Blocks. */
  public void reserveBytes(long byteCount) {
    if (!pinnedBuffers.isEmpty()) {
      return;
    }
    List<ByteBuf> temporaryBuffers = new ArrayList<>();
    for (long index = 0; index < byteCount / BUFFER_BYTES; index++) {
      ByteBuf buffer = allocator.directBuffer(BUFFER_BYTES).writeZero(BUFFER_BYTES);
      (index * BUFFER_BYTES % pinIntervalBytes == 0 ? pinnedBuffers : temporaryBuffers).add(buffer);
    }
    temporaryBuffers.forEach(ByteBuf::release);
  }

  void release() {
    pinnedBuffers.forEach(ByteBuf::release);
  }
}
