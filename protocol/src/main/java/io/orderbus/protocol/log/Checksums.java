package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/**
 * Computes the checksums of entries and batches. CRC32C reads only an array or a {@code
 * ByteBuffer}, and a {@code ByteBuffer} view of a slice costs two allocations. So a short range is
 * copied to an array instead. See journal/collector-cycles.md. Thread-safe.
 */
final class Checksums {
  /** A copy of this length stays in the L1 cache. A longer range amortizes its view. */
  static final int MAX_COPY_BYTES = 8 << 10;

  private static final ThreadLocal<byte[]> COPIES =
      ThreadLocal.withInitial(() -> new byte[MAX_COPY_BYTES]);

  private Checksums() {}

  /** Returns the CRC32C of {@code length} bytes from {@code index}. Moves no index. */
  static int computeChecksum(ByteBuf bytes, int index, int length) {
    CRC32C checksum = new CRC32C();
    if (length <= MAX_COPY_BYTES) {
      byte[] copy = COPIES.get();
      bytes.getBytes(index, copy, 0, length);
      checksum.update(copy, 0, length);
    } else {
      checksum.update(bytes.nioBuffer(index, length));
    }
    return (int) checksum.getValue();
  }
}
