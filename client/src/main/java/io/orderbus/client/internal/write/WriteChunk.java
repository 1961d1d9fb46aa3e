package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One buffer of a {@link WriteQueue}. */
final class WriteChunk {
  /** The chunk of a queue without memory. It never changes. */
  static final WriteChunk EMPTY = new WriteChunk(Unpooled.EMPTY_BUFFER);

  /** A view of {@link #memory}. An access through it reads one object instead of three. */
  ByteBuffer bytes;

  /** The index after the last write. */
  int endIndex;

  @Nullable WriteChunk next;
  private ByteBuf memory;

  WriteChunk(ByteBuf memory) {
    this.memory = memory;
    this.bytes = createView(memory);
  }

  int getCapacity() {
    return bytes.capacity();
  }

  /** Releases the space after the last write. The indexes of the writes do not change. */
  void shrink(ByteBufAllocator allocator) {
    ByteBuf copy = allocator.buffer(endIndex, endIndex).setBytes(0, memory, 0, endIndex);
    memory.release();
    memory = copy;
    bytes = createView(copy);
  }

  void release() {
    memory.release();
  }

  void releaseLaterChunks() {
    for (; next != null; next = next.next) {
      next.release();
    }
  }

  private static ByteBuffer createView(ByteBuf memory) {
    return memory.nioBuffer(0, memory.capacity()).slice();
  }
}
