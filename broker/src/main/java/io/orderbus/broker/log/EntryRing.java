package io.orderbus.broker.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.Entry;
import java.util.Arrays;

/**
 * A run of consecutive entries, with access by index. Small entries are packed into shared chunks,
 * so that the allocator and the garbage collector have no work per entry.
 */
final class EntryRing {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** A new chunk is this fraction of the ring, and an entry at most this fraction of a chunk. */
  private static final int SIZE_DIVISOR = 8;

  /** From this length, an entry is never packed, and is {@linkplain Entry#isShared shared}. */
  private static final int MIN_SHARED_BYTES = MAX_CHUNK_BYTES / SIZE_DIVISOR;

  /** The heap memory of a slot, of which up to half are unused. */
  static final int SLOT_BYTES = 32;

  private final ByteBufAllocator allocator;

  // One slot per entry. Each run of slots with the same chunk holds one reference count of it, so
  // most entries need no atomic operation.
  private ByteBuf[] chunks = {Unpooled.EMPTY_BUFFER};

  /** An entry's index in its chunk in the high half, and its length in the low half. */
  private long[] ranges = new long[1];

  private ByteBuf openChunk = Unpooled.EMPTY_BUFFER;
  private long firstIndex = 1;
  private long nextIndex = 1;
  private long chunkBytes;

  // The first entry has long left the CPU cache, and each commit needs these fields of it.
  private boolean hasFirstHeader;
  private long firstTimestampMicros;
  private long firstBaseOffset;

  EntryRing(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the index of the last entry, or {@code firstIndex - 1} if there is none. */
  long getLastIndex() {
    return nextIndex - 1;
  }

  /** Returns a view that is valid until the entry is removed. */
  Entry get(long index) {
    int slot = getSlot(index);
    return new Entry(chunks[slot].slice((int) (ranges[slot] >>> Integer.SIZE), (int) ranges[slot]));
  }

  /** Returns the timestamp of the first entry, which must exist. */
  long getFirstTimestampMicros() {
    loadFirstHeader();
    return firstTimestampMicros;
  }

  /** Returns the base offset of the first entry, which must exist. */
  long getFirstBaseOffset() {
    loadFirstHeader();
    return firstBaseOffset;
  }

  long getMemoryBytes() {
    return chunkBytes + (nextIndex - firstIndex) * SLOT_BYTES;
  }

  int getLength(long index) {
    return (int) ranges[getSlot(index)];
  }

  /** Adds a copy of {@code entry}. */
  void addLast(Entry entry) {
    if (nextIndex - firstIndex == chunks.length) {
      doubleSlots();
    }
    int length = entry.getLength();
    if (length >= MIN_SHARED_BYTES) {
      int slot = getSlot(nextIndex++);
      chunks[slot] = entry.copyForSharing(allocator).bytes();
      ranges[slot] = length;
      chunkBytes += length;
      return;
    }
    ByteBuf chunk = retainChunk(length);
    int slot = getSlot(nextIndex++);
    chunks[slot] = chunk;
    ranges[slot] = (long) chunk.writerIndex() << Integer.SIZE | length;
    chunk.writeBytes(entry.bytes(), entry.bytes().readerIndex(), length);
  }

  void removeFirst() {
    hasFirstHeader = false;
    firstIndex++;
    releaseSlot(firstIndex - 1, firstIndex);
  }

  void removeLast() {
    hasFirstHeader = false;
    nextIndex--;
    releaseSlot(nextIndex, nextIndex - 1);
  }

  /** Makes this ring, which must be empty, continue at {@code index}. */
  void restartAt(long index) {
    firstIndex = index;
    nextIndex = index;
  }

  private void loadFirstHeader() {
    if (!hasFirstHeader) {
      Entry first = get(firstIndex);
      hasFirstHeader = true;
      firstTimestampMicros = first.getTimestampMicros();
      firstBaseOffset = first.getBaseOffset();
    }
  }

  private ByteBuf retainChunk(int length) {
    if (openChunk.writableBytes() < length) {
      int capacity =
          Integer.highestOneBit((int) Math.min(chunkBytes / SIZE_DIVISOR, MAX_CHUNK_BYTES));
      if (length > capacity / SIZE_DIVISOR) {
        return allocateChunk(length);
      }
      releaseChunk(openChunk);
      openChunk = allocateChunk(capacity);
    }
    return isInChunk(nextIndex - 1, openChunk) ? openChunk : openChunk.retain();
  }

  private ByteBuf allocateChunk(int capacity) {
    chunkBytes += capacity;
    return allocator.buffer(capacity, capacity);
  }

  private void releaseChunk(ByteBuf chunk) {
    int capacity = chunk.capacity();
    // A socket or an upload can still hold a shared entry, and then accounts for it.
    boolean isShared = chunk.isReadOnly();
    chunkBytes -= chunk.release() || isShared ? capacity : 0;
  }

  /** Releases the chunk of a removed entry, unless its run continues at {@code neighborIndex}. */
  private void releaseSlot(long index, long neighborIndex) {
    ByteBuf chunk = chunks[getSlot(index)];
    if (isInChunk(neighborIndex, chunk)) {
      return;
    }
    releaseChunk(chunk);
    if (openChunk.refCnt() == 1) {
      releaseChunk(openChunk);
      openChunk = Unpooled.EMPTY_BUFFER;
    }
  }

  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
  private boolean isInChunk(long index, ByteBuf chunk) {
    return index >= firstIndex && index < nextIndex && chunks[getSlot(index)] == chunk;
  }

  /** An entry's new slot is its old one or that plus the old count, so both halves get a copy. */
  private void doubleSlots() {
    int count = chunks.length;
    chunks = Arrays.copyOf(chunks, 2 * count);
    ranges = Arrays.copyOf(ranges, 2 * count);
    System.arraycopy(chunks, 0, chunks, count, count);
    System.arraycopy(ranges, 0, ranges, count, count);
  }

  private int getSlot(long index) {
    return (int) (index & (chunks.length - 1));
  }
}
