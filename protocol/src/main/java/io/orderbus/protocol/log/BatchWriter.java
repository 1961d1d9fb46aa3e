package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Appends batches in {@link BatchFormat} to a buffer. Reusable, and allocates nothing. The caller
 * keeps each batch within {@link Limits}.
 */
public final class BatchWriter {
  private final CRC32C checksum = new CRC32C();
  private ByteBuf output = Unpooled.EMPTY_BUFFER;
  private int start;
  private int recordCount;

  /** Starts a batch at the writer index of {@code output}. */
  public void begin(ByteBuf output, int streamId, long producerEpoch, long baseSequence) {
    this.output = output;
    start = output.writerIndex();
    recordCount = 0;
    output.writeLong(0).writeByte(BatchFormat.UNTAGGED_VERSION).writeByte(0).writeShort(0);
    output.writeInt(streamId).writeLong(producerEpoch).writeLong(baseSequence);
  }

  /** Adds a record without a tag. */
  public void addRecord(ByteBuf source, int index, int length) {
    // Without Unsafe, Netty allocates a view for each copy from a ByteBuf.
    output.writeInt(length).writeBytes(source.internalNioBuffer(index, length));
    recordCount++;
  }

  /**
   * Adds the valid, encoded records from {@code index} to {@code endIndex}, exclusive. Clears the
   * position and the limit of {@code records}.
   */
  public void addEncodedRecords(ByteBuffer records, int index, int endIndex) {
    for (int next = index; next < endIndex; next += BatchFormat.getRecordBytes(records, next)) {
      if ((records.getInt(next) & BatchFormat.TAG_BIT) != 0) {
        output.setByte(start + BatchFormat.VERSION, BatchFormat.TAGGED_VERSION);
      }
      recordCount++;
    }
    output.writeBytes(records.limit(endIndex).position(index));
    records.clear();
  }

  /** Completes the batch with a cursor. */
  public void finish(long cursor) {
    output.setByte(start + BatchFormat.FLAGS, BatchFormat.CURSOR_FLAG).writeLong(cursor);
    finish();
  }

  /** Completes the batch without a cursor. */
  public void finish() {
    int length = output.writerIndex() - start;
    output.setInt(start, length).setShort(start + BatchFormat.RECORD_COUNT, recordCount);
    checksum.reset();
    checksum.update(
        output.internalNioBuffer(start + BatchFormat.VERSION, length - BatchFormat.VERSION));
    output.setInt(start + BatchFormat.CHECKSUM, (int) checksum.getValue());
  }
}
