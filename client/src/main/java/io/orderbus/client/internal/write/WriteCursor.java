package io.orderbus.client.internal.write;

import io.orderbus.protocol.log.BatchWriter;
import java.nio.ByteBuffer;

/** A position in a {@link WriteQueue}, and a view of the write at it. */
public final class WriteCursor {
  WriteChunk chunk = WriteChunk.EMPTY;
  int index;

  public void moveTo(WriteCursor other) {
    chunk = other.chunk;
    index = other.index;
  }

  /** Moves from the end of a chunk to the next write. Returns false at the end of the queue. */
  public boolean findWrite() {
    while (isAtChunkEnd()) {
      WriteChunk next = chunk.next;
      if (next == null) {
        return false;
      }
      chunk = next;
      index = 0;
    }
    return true;
  }

  public boolean isAtChunkEnd() {
    return index == chunk.endIndex;
  }

  /** Moves to the end of the write, within its chunk. */
  public void skipWrite() {
    index += getLength();
  }

  public int getLength() {
    return chunk.bytes.getInt(index + WriteFormat.LENGTH);
  }

  public long getCorrelationId() {
    return chunk.bytes.getLong(index + WriteFormat.CORRELATION_ID);
  }

  public long getDeadlineNanos() {
    return chunk.bytes.getLong(index + WriteFormat.DEADLINE);
  }

  public int getFlags() {
    return Short.toUnsignedInt(chunk.bytes.getShort(index + WriteFormat.FLAGS));
  }

  public int getRecordCount() {
    return Short.toUnsignedInt(chunk.bytes.getShort(index + WriteFormat.RECORD_COUNT));
  }

  public boolean hasCursor() {
    return (getFlags() & WriteFormat.CURSOR_FLAG) != 0;
  }

  /** Returns the application's cursor of a write that {@link #hasCursor has one}. */
  public long getCursor() {
    return chunk.bytes.getLong(index + WriteFormat.CURSOR);
  }

  /** Marks the write as the first of a batch. */
  public void setBatch(int batchLength, int batchRecordCount) {
    chunk.bytes.putInt(index + WriteFormat.BATCH_LENGTH, batchLength);
    chunk.bytes.putInt(index + WriteFormat.BATCH_RECORD_COUNT, batchRecordCount);
  }

  public int getBatchLength() {
    return chunk.bytes.getInt(index + WriteFormat.BATCH_LENGTH);
  }

  public int getBatchRecordCount() {
    return chunk.bytes.getInt(index + WriteFormat.BATCH_RECORD_COUNT);
  }

  public void copyRecordsTo(BatchWriter batch) {
    batch.addEncodedRecords(chunk.bytes, index + WriteFormat.HEADER_BYTES, index + getLength());
  }

  /** Returns a new view of the write's first {@code length} bytes. */
  ByteBuffer slice(int length) {
    return chunk.bytes.slice(index, length);
  }
}
