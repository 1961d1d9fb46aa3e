package io.orderbus.protocol.log;

import java.nio.ByteBuffer;

/**
 * The layout of a batch: consecutive records of one producer, which commit atomically. The producer
 * frames and checksums it, and no server changes it.
 *
 * <pre>
 *  0  int32  length of the whole batch
 *  4  int32  CRC32C of bytes 8 to length
 *  8  uint8  format version: 2 if a record has a tag, and otherwise 1
 *  9  uint8  flags: 1 = has a cursor
 * 10  uint16 recordCount, at least 1
 * 12  int32  streamId
 * 16  int64  producerEpoch
 * 24  int64  baseSequence: the sequence of the first record
 * 32         each record: int32 length of the payload, with bit 31 set if it has a tag;
 *            int64 tag, if it has one, never 0; then the payload
 *     int64  cursor, if flagged
 * </pre>
 */
public final class BatchFormat {
  public static final int HEADER_BYTES = 32;
  public static final int RECORD_HEADER_BYTES = 4;
  public static final int CURSOR_BYTES = 8;

  /** The tag of a record that has none. */
  public static final long NO_TAG = 0;

  static final int UNTAGGED_VERSION = 1;
  static final int TAGGED_VERSION = 2;
  static final int TAG_BIT = Integer.MIN_VALUE;
  static final int CURSOR_FLAG = 1;

  static final int CHECKSUM = 4;
  static final int VERSION = 8;
  static final int FLAGS = 9;
  static final int RECORD_COUNT = 10;
  static final int STREAM_ID = 12;
  static final int PRODUCER_EPOCH = 16;
  static final int BASE_SEQUENCE = 24;

  private BatchFormat() {}

  /** Returns the encoded length of a record. */
  public static int getRecordBytes(long tag, int payloadLength) {
    return RECORD_HEADER_BYTES + (tag == NO_TAG ? 0 : Long.BYTES) + payloadLength;
  }

  /** Returns the encoded length of the valid record at {@code index}. */
  public static int getRecordBytes(ByteBuffer records, int index) {
    int header = records.getInt(index);
    return RECORD_HEADER_BYTES + ((header & TAG_BIT) == 0 ? 0 : Long.BYTES) + (header & ~TAG_BIT);
  }

  /** Encodes the remaining bytes of {@code payload} at {@code index}. Moves no position. */
  public static void putRecord(ByteBuffer target, int index, long tag, ByteBuffer payload) {
    putRecord(target, index, tag, payload, payload.remaining());
  }

  /** The same, for the next {@code length} bytes of {@code payload}. */
  public static void putRecord(
      ByteBuffer target, int index, long tag, ByteBuffer payload, int length) {
    if (tag == NO_TAG) {
      target.putInt(index, length);
    } else {
      target.putInt(index, length | TAG_BIT).putLong(index + RECORD_HEADER_BYTES, tag);
    }
    target.put(index + getRecordBytes(tag, 0), payload, payload.position(), length);
  }
}
