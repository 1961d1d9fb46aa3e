package io.orderbus.protocol.log;

/**
 * The layout of a batch: consecutive records of one producer, which commit atomically. The producer
 * frames and checksums it, and no server changes it.
 *
 * <pre>
 *  0  int32  length of the whole batch
 *  4  int32  CRC32C of bytes 8 to length
 *  8  uint8  format version
 *  9  uint8  flags: 1 = has a cursor
 * 10  uint16 recordCount, at least 1
 * 12  int32  streamId
 * 16  int64  producerEpoch
 * 24  int64  baseSequence: the sequence of the first record
 * 32         each record: int32 length, then the payload
 *     int64  cursor, if flagged
 * </pre>
 */
public final class BatchFormat {
  public static final int HEADER_BYTES = 32;
  public static final int RECORD_HEADER_BYTES = 4;
  public static final int CURSOR_BYTES = 8;

  static final int FORMAT_VERSION = 1;
  static final int CURSOR_FLAG = 1;

  static final int CHECKSUM = 4;
  static final int VERSION = 8;
  static final int FLAGS = 9;
  static final int RECORD_COUNT = 10;
  static final int STREAM_ID = 12;
  static final int PRODUCER_EPOCH = 16;
  static final int BASE_SEQUENCE = 24;

  private BatchFormat() {}
}
