package io.orderbus.broker.owner.offload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the entries of one object at a time. It retains a {@linkplain Entry#isShared shared}
 * entry, and copies the others into pooled chunks: one large buffer would stall on page faults.
 */
final class ObjectBuilder {
  private static final int CHUNK_BYTES = 128 << 10;

  private final ByteBufAllocator allocator;
  private final List<ByteBuf> components = new ArrayList<>();

  /** Its readable bytes follow the components. */
  private ByteBuf openChunk = Unpooled.EMPTY_BUFFER;

  ObjectBuilder(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  void addEntry(Entry entry) {
    int length = entry.getLength();
    if (entry.isShared()) {
      addCopiedEntries();
      components.add(entry.bytes().retainedSlice());
      return;
    }
    if (openChunk.writableBytes() < length) {
      closeChunk();
      // Large entries would leave up to half of each chunk unused.
      openChunk = allocator.buffer(length > CHUNK_BYTES / 4 ? length : CHUNK_BYTES);
    }
    openChunk.writeBytes(entry.bytes(), entry.bytes().readerIndex(), length);
  }

  /**
   * Removes and returns the entries so far, which the caller releases. Each component of the result
   * has whole entries.
   */
  ByteBuf takeEntries() {
    closeChunk();
    ByteBuf entries = Unpooled.wrappedBuffer(components.toArray(ByteBuf[]::new));
    components.clear();
    return entries;
  }

  private void addCopiedEntries() {
    if (openChunk.isReadable()) {
      components.add(openChunk.readSlice(openChunk.readableBytes()).retain());
    }
  }

  private void closeChunk() {
    addCopiedEntries();
    openChunk.release();
    openChunk = Unpooled.EMPTY_BUFFER;
  }
}
