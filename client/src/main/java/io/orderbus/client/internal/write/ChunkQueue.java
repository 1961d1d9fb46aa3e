package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out queue of variable-length items in off-heap chunks. An item never spans
 * chunks. Memory follows the contents, and a steady flow reuses the same chunks.
 */
public final class ChunkQueue {
  /** An item above this size has a chunk to itself. */
  static final int MAX_SHARED_CHUNK_BYTES = 64 << 10;

  private static final int MIN_CHUNK_BYTES = 2 << 10;

  /** A chunk that takes no more items keeps at most this much unused space. */
  private static final int MAX_UNUSED_BYTES = MAX_SHARED_CHUNK_BYTES / 8;

  private final ByteBufAllocator allocator;

  /** The chunks after the first. A steady flow has none, and so saves two cache misses. */
  private final Deque<ByteBuf> laterChunks = new ArrayDeque<>(0);

  private @Nullable ByteBuf firstChunk;
  private boolean hasLaterChunks;
  private @Nullable ByteBuf spareChunk;
  private int nextChunkBytes = MIN_CHUNK_BYTES;

  public ChunkQueue(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  public boolean isEmpty() {
    return firstChunk == null;
  }

  /** Returns the chunk to which the caller must append an item of at most {@code length} bytes. */
  public ByteBuf reserve(int length) {
    ByteBuf last = hasLaterChunks ? laterChunks.getLast() : firstChunk;
    if (last != null) {
      if (last.writableBytes() >= length && last.capacity() <= MAX_SHARED_CHUNK_BYTES) {
        return last;
      }
      nextChunkBytes = Math.min(2 * nextChunkBytes, MAX_SHARED_CHUNK_BYTES);
      if (last.writableBytes() > MAX_UNUSED_BYTES) {
        shrinkLastChunk(last);
      }
    }
    int capacity = Math.max(length, nextChunkBytes);
    ByteBuf chunk = spareChunk;
    if (chunk != null && chunk.capacity() >= capacity) {
      spareChunk = null;
    } else {
      chunk = allocator.buffer(capacity, capacity);
    }
    if (firstChunk == null) {
      firstChunk = chunk;
    } else {
      laterChunks.addLast(chunk);
      hasLaterChunks = true;
    }
    return chunk;
  }

  /** Returns the first chunk, whose reader index is at the first item. */
  public ByteBuf getFirstChunk() {
    return Objects.requireNonNull(firstChunk, "the queue is empty");
  }

  /** Returns the chunks in order. Their readable bytes are the items. */
  public Iterable<ByteBuf> getChunks() {
    return () -> Stream.concat(Stream.ofNullable(firstChunk), laterChunks.stream()).iterator();
  }

  /** Removes {@code length} bytes of whole items from the first chunk. */
  public void removeBytes(int length) {
    ByteBuf chunk = getFirstChunk().skipBytes(length);
    if (chunk.isReadable()) {
      return;
    }
    recycleChunk(removeFirstChunk());
  }

  private ByteBuf removeFirstChunk() {
    ByteBuf chunk = getFirstChunk();
    firstChunk = null;
    if (hasLaterChunks) {
      firstChunk = laterChunks.removeFirst();
      hasLaterChunks = !laterChunks.isEmpty();
    }
    return chunk;
  }

  private void shrinkLastChunk(ByteBuf last) {
    int length = last.readableBytes();
    ByteBuf copy = allocator.buffer(length, length).writeBytes(last);
    recycleChunk(last);
    if (hasLaterChunks) {
      laterChunks.removeLast();
      laterChunks.addLast(copy);
    } else {
      firstChunk = copy;
    }
  }

  private void recycleChunk(ByteBuf chunk) {
    if (chunk.capacity() > MAX_SHARED_CHUNK_BYTES) {
      chunk.release();
    } else {
      releaseSpareChunk();
      spareChunk = chunk.clear();
    }
  }

  /** Removes all items, and releases all memory. The queue stays usable. */
  public void clear() {
    while (!isEmpty()) {
      removeFirstChunk().release();
    }
    releaseSpareChunk();
    nextChunkBytes = MIN_CHUNK_BYTES;
  }

  private void releaseSpareChunk() {
    if (spareChunk != null) {
      spareChunk.release();
      spareChunk = null;
    }
  }
}
