package io.orderbus.audit.client;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** A payload is its write's id, its index in the write, and bytes that follow from those two. */
final class Payloads {
  static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The rare large records fill the WAL and the cache, so that spill and cold reads occur. */
  private static final int LARGE_RECORD_INTERVAL = 400;

  private static final int MAX_LARGE_BYTES = 512 * 1024;
  private static final int MAX_SMALL_BYTES = 400;

  private Payloads() {}

  static ByteBuffer createPayload(long writeId, int recordIndex) {
    SplittableRandom random = new SplittableRandom(writeId * 1009 + recordIndex);
    int maxBytes = random.nextInt(LARGE_RECORD_INTERVAL) == 0 ? MAX_LARGE_BYTES : MAX_SMALL_BYTES;
    byte[] bytes = new byte[random.nextInt(HEADER_BYTES, maxBytes)];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes).putLong(0, writeId).putInt(Long.BYTES, recordIndex);
  }
}
