package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out queue of writes in {@link WriteFormat}, in off-heap chunks. A write never
 * spans chunks. Memory follows the contents, and a steady flow reuses the same chunks.
 */
public final class WriteQueue {
  /** A write above this size has a chunk to itself. */
  private static final int MAX_SHARED_CHUNK_BYTES = 64 << 10;

  private static final int MIN_CHUNK_BYTES = 2 << 10;

  /** A chunk that takes no more writes keeps at most this much unused space. */
  private static final int MAX_UNUSED_BYTES = MAX_SHARED_CHUNK_BYTES / 8;

  private final ByteBufAllocator allocator;
  private final WriteCursor first = new WriteCursor();
  private WriteChunk lastChunk = WriteChunk.EMPTY;
  private @Nullable WriteChunk spareChunk;
  private int nextChunkBytes = MIN_CHUNK_BYTES;

  public WriteQueue(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  public boolean isEmpty() {
    return first.isAtChunkEnd();
  }

  /** Returns the position of the oldest write. Only this queue may move it. */
  public WriteCursor getFirst() {
    return first;
  }

  /** Adds a copy of the remaining bytes of {@code write}. */
  public void addWrite(ByteBuffer write) {
    int length = write.remaining();
    WriteChunk chunk = reserveBytes(length);
    chunk.bytes.put(chunk.endIndex, write, write.position(), length);
    chunk.endIndex += length;
  }

  /** Adds the write that {@code encoder} puts at index 0, unless that throws. */
  void addWrite(int length, Consumer<ByteBuffer> encoder) {
    WriteChunk chunk = reserveBytes(length);
    encoder.accept(chunk.bytes.slice(chunk.endIndex, length));
    chunk.bytes.putInt(chunk.endIndex + WriteFormat.LENGTH, length);
    chunk.endIndex += length;
  }

  /** Removes the oldest write. A cursor stays valid only if an earlier write remains. */
  public void removeFirst() {
    first.skipWrite();
    recycleConsumedChunks();
  }

  /** Removes the write at {@code cursor}, and all later ones. */
  public void removeFrom(WriteCursor cursor) {
    if (cursor.findWrite()) {
      lastChunk = cursor.chunk;
      lastChunk.endIndex = cursor.index;
      lastChunk.releaseLaterChunks();
      if (!isShared(lastChunk)) {
        lastChunk.shrink(allocator);
      }
      recycleConsumedChunks();
    }
  }

  /** Removes all writes, and releases all memory. The queue stays usable. */
  public void clear() {
    first.chunk.releaseLaterChunks();
    first.chunk.release();
    restartAt(WriteChunk.EMPTY);
    releaseSpareChunk();
    nextChunkBytes = MIN_CHUNK_BYTES;
  }

  /** Returns the last chunk, which has space for {@code length} bytes. */
  private WriteChunk reserveBytes(int length) {
    WriteChunk last = lastChunk;
    int unusedBytes = last.getCapacity() - last.endIndex;
    if (unusedBytes >= length && isShared(last)) {
      return last;
    }
    if (isEmpty()) {
      last.release();
      restartAt(takeChunk(length));
      return lastChunk;
    }
    nextChunkBytes = Math.min(2 * nextChunkBytes, MAX_SHARED_CHUNK_BYTES);
    if (unusedBytes > MAX_UNUSED_BYTES) {
      last.shrink(allocator);
    }
    lastChunk = takeChunk(length);
    last.next = lastChunk;
    return lastChunk;
  }

  private WriteChunk takeChunk(int minCapacity) {
    int capacity = Math.max(minCapacity, nextChunkBytes);
    WriteChunk spare = spareChunk;
    if (spare == null || spare.getCapacity() < capacity) {
      return new WriteChunk(allocator.buffer(capacity, capacity));
    }
    spareChunk = null;
    return spare;
  }

  private void recycleConsumedChunks() {
    while (first.isAtChunkEnd()) {
      WriteChunk consumed = first.chunk;
      WriteChunk next = consumed.next;
      consumed.endIndex = 0;
      first.index = 0;
      if (next == null) {
        // The next write reuses the start of this chunk, which may still be in the CPU cache.
        if (!isShared(consumed)) {
          consumed.release();
          restartAt(WriteChunk.EMPTY);
        }
        return;
      }
      first.chunk = next;
      consumed.next = null;
      if (isShared(consumed)) {
        releaseSpareChunk();
        spareChunk = consumed;
      } else {
        consumed.release();
      }
    }
  }

  private void restartAt(WriteChunk chunk) {
    first.chunk = chunk;
    first.index = 0;
    lastChunk = chunk;
  }

  private void releaseSpareChunk() {
    if (spareChunk != null) {
      spareChunk.release();
      spareChunk = null;
    }
  }

  private static boolean isShared(WriteChunk chunk) {
    return chunk.getCapacity() <= MAX_SHARED_CHUNK_BYTES;
  }
}
