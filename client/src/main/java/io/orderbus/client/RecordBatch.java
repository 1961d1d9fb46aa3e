package io.orderbus.client;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.BatchFormat;
import java.nio.ByteBuffer;

/**
 * Records, and optionally a cursor, that commit atomically. An append copies the batch, so it can
 * be {@link #clear cleared} and reused at once; it allocates only to grow. Not thread-safe.
 */
public final class RecordBatch {
  public static final int MAX_RECORD_COUNT = Limits.MAX_BATCH_RECORDS;

  /** The limit on {@link #getByteCount}: just under 2 MiB. */
  public static final int MAX_BYTE_COUNT =
      Limits.MAX_BATCH_BYTES - BatchFormat.HEADER_BYTES - BatchFormat.CURSOR_BYTES;

  private ByteBuffer records = ByteBuffer.allocate(1024);
  private int byteCount;
  private int recordCount;
  private boolean hasCursor;
  private long cursor;

  /**
   * Copies the remaining bytes of {@code payload} as the next record, without moving its position.
   *
   * @throws IllegalArgumentException if the record or the batch would exceed its limit
   */
  public RecordBatch addRecord(ByteBuffer payload) {
    return addRecord(Producer.NO_TAG, payload);
  }

  /** The same, with a tag by which {@link ReaderOptions#withTags readers select} the record. */
  public RecordBatch addRecord(long tag, ByteBuffer payload) {
    int length = payload.remaining();
    if (length > Limits.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record length=%d exceeds the limit of %d bytes"
              .formatted(length, Limits.MAX_RECORD_BYTES));
    }
    int newByteCount = byteCount + BatchFormat.getRecordBytes(tag, length);
    if (newByteCount > MAX_BYTE_COUNT || recordCount == MAX_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "batch of %d records and %d bytes exceeds the limit of %d records and %d bytes"
              .formatted(recordCount + 1, newByteCount, MAX_RECORD_COUNT, MAX_BYTE_COUNT));
    }
    if (newByteCount > records.capacity()) {
      records = ByteBuffer.allocate(2 * newByteCount).put(0, records, 0, byteCount);
    }
    BatchFormat.putRecord(records, byteCount, tag, payload, length);
    byteCount = newByteCount;
    recordCount++;
    return this;
  }

  public RecordBatch addRecord(byte[] payload) {
    return addRecord(ByteBuffer.wrap(payload));
  }

  /**
   * Sets an application value that commits with the records, such as the offset of the next input.
   * The next instance of the producer gets it from {@link Producer#getInitialPosition}.
   */
  public RecordBatch setCursor(long cursor) {
    this.hasCursor = true;
    this.cursor = cursor;
    return this;
  }

  /** Removes the records and the cursor. */
  public RecordBatch clear() {
    byteCount = 0;
    recordCount = 0;
    hasCursor = false;
    return this;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the length of the payloads, plus 4 bytes for each, and 8 for each tag. */
  public int getByteCount() {
    return byteCount;
  }

  public boolean hasCursor() {
    return hasCursor;
  }

  /** Returns the cursor of a batch that {@link #hasCursor has one}. */
  public long getCursor() {
    return cursor;
  }

  /** Writes the records in their wire format at {@code index} of {@code target}. */
  public void copyRecordsTo(ByteBuffer target, int index) {
    copyRecordsTo(target, index, byteCount);
  }

  /** The same, for {@code length} bytes: an earlier result of {@link #getByteCount}. */
  public void copyRecordsTo(ByteBuffer target, int index, int length) {
    target.put(index, records, 0, length);
  }
}
