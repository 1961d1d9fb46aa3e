package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;

/**
 * The body of a {@link EntryType#SELECTION} entry. Its header's {@code baseOffset} and {@code
 * recordCount} cover the selected and the omitted records, so a reader's offsets stay gapless. Its
 * index and timestamp are those of the last covered entry, which holds all the selected records.
 *
 * <pre>
 * each selected record:
 *  0  int32  its offset minus baseOffset; increasing
 *  4  int64  tag
 * 12  int64  producerEpoch
 * 20  int32  length of the payload
 * 24         the payload
 * in a {@link EntryType#DETAILED_SELECTION}, then:
 *     int64  sequence
 *     uint8  1 if it is the last selected record of its batch, otherwise 0
 * </pre>
 */
public final class SelectionFormat {
  static final int TAG = 4;
  static final int PRODUCER_EPOCH = 12;
  static final int LENGTH = 20;
  static final int RECORD_HEADER_BYTES = 24;

  static final int DETAIL_BYTES = Long.BYTES + 1;

  private SelectionFormat() {}

  /** Appends the details of the record that was just written. */
  public static void writeDetails(ByteBuf output, long sequence) {
    output.writeLong(sequence).writeBoolean(false);
  }

  /** Marks the record whose details were written last as the end of its batch. */
  public static void markBatchEnd(ByteBuf output) {
    output.setBoolean(output.writerIndex() - 1, true);
  }

  /** Appends the current record of {@code batch}, which reads {@code batches}, to a selection. */
  public static void writeRecord(
      ByteBuf output, int relativeOffset, BatchReader batch, ByteBuf batches) {
    output.writeInt(relativeOffset).writeLong(batch.getRecordTag());
    output.writeLong(batch.getProducerEpoch()).writeInt(batch.getRecordLength());
    output.writeBytes(batches.internalNioBuffer(batch.getRecordIndex(), batch.getRecordLength()));
  }
}
