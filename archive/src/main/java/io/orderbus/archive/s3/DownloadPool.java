package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The memory of a process's downloads. It is off the heap, where the object cache caused frequent
 * collections and heap growth. It is apart from the event loop's pool, whose reserve has no gap of
 * an object's size. See journal/recovery-load.md.
 */
public final class DownloadPool {
  private static final int PAGE_BYTES = 8 << 10;
  private static final int CHUNK_ORDER = 11;

  /** A chunk holds about three objects. */
  public static final int CHUNK_BYTES = PAGE_BYTES << CHUNK_ORDER;

  /**
   * A broker's full object cache, in sizes that the allocator rounds up, and its other downloads.
   */
  public static final long EXPECTED_BYTES = 18L * CHUNK_BYTES;

  public static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ 0,
          /* nDirectArena= */ 1,
          PAGE_BYTES,
          CHUNK_ORDER,
          /* smallCacheSize= */ 0,
          /* normalCacheSize= */ 0,
          /* useCacheForAllThreads= */ false);

  private static final int BLOCK_BYTES = 16 << 10;

  private final Set<ByteBuf> buffers = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Creates the record of one store's downloads in progress. */
  DownloadPool() {}

  /** Fills {@code content} from its start, as far as {@code body} goes. Returns the byte count. */
  static int readBody(InputStream body, ByteBuf content) throws IOException {
    // ByteBuf.writeBytes(InputStream) would allocate an array of the object's size.
    byte[] block = new byte[Math.min(BLOCK_BYTES, content.capacity())];
    content.clear();
    while (content.isWritable()) {
      int byteCount = body.read(block, 0, Math.min(block.length, content.writableBytes()));
      if (byteCount < 0) {
        break;
      }
      content.writeBytes(block, 0, byteCount);
    }
    return content.readableBytes();
  }

  /**
   * Call this and {@link #releaseBuffer} on the event loop. If download threads took the pool's
   * lock, the loop could wait for it behind many of them, and they have a low priority.
   */
  synchronized ByteBuf allocateBuffer(int capacity) {
    ByteBuf buffer = ALLOCATOR.directBuffer(capacity, capacity);
    buffers.add(buffer);
    return buffer;
  }

  synchronized void releaseBuffer(ByteBuf buffer) {
    if (buffers.remove(buffer)) {
      buffer.release();
    }
  }

  /** Call it when no download runs any more. */
  synchronized void releaseAllBuffers() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }
}
