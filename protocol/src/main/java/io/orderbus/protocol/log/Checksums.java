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

  private static final ThreadLocal<Checksums> INSTANCES = ThreadLocal.withInitial(Checksums::new);

  private final CRC32C checksum = new CRC32C();
  private final byte[] copy = new byte[MAX_COPY_BYTES];

  private Checksums() {}

  /** Returns the CRC32C of {@code length} bytes from {@code index}. Moves no index. */
  static int computeChecksum(ByteBuf bytes, int index, int length) {
    Checksums instance = INSTANCES.get();
    CRC32C checksum = instance.checksum;
    checksum.reset();
    if (length <= MAX_COPY_BYTES) {
      bytes.getBytes(index, instance.copy, 0, length);
      checksum.update(instance.copy, 0, length);
    } else {
      checksum.update(bytes.nioBuffer(index, length));
    }
    return (int) checksum.getValue();
  }
}
