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

  /** Netty frees an empty chunk, so one buffer in each half of a chunk is never released. */
  private static final int BUFFERS_PER_HALF_CHUNK = 32;

  private MemoryReserve() {}

  /** Reserves {@code byteCount} bytes for the rest of the process's life. Blocks. */
  public static void reserveBytes(ByteBufAllocator allocator, long byteCount) {
    List<ByteBuf> temporaryBuffers = new ArrayList<>();
    for (long index = 0; index < byteCount / BUFFER_BYTES; index++) {
      ByteBuf buffer = allocator.directBuffer(BUFFER_BYTES).writeZero(BUFFER_BYTES);
      if (index % BUFFERS_PER_HALF_CHUNK != 0) {
        temporaryBuffers.add(buffer);
      }
    }
    temporaryBuffers.forEach(ByteBuf::release);
  }
}
