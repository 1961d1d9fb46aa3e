package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;

/**
 * Iterates over the records of an entry, whether it holds batches or a selection. A control entry
 * has none. Reusable, and allocates nothing per record.
 */
public final class RecordReader {
  private final BatchReader batch = new BatchReader();
  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private EntryType type = EntryType.BARRIER;
  private long baseOffset;
  private long endOffset;
  private long offset;
  private long tag;
  private int payloadIndex;
  private int payloadLength;
  private long batchOffset;
  private int selectionIndex;

  /** Positions this reader before the first record of {@code entry}. */
  public void reset(Entry entry) {
    reset(entry, entry.getBody());
  }

  /** The same without allocation, given the result of {@link Entry#getBody}. */
  public void reset(Entry entry, ByteBuf entryBody) {
    body = entryBody;
    type = entry.getType();
    baseOffset = entry.getBaseOffset();
    endOffset = entry.getEndOffset();
    offset = baseOffset - 1;
    payloadIndex = 0;
    payloadLength = 0;
    selectionIndex = 0;
    batch.reset(body);
  }

  /**
   * Checks all checksums and the framing of {@code entry}, and that it belongs to {@code streamId}.
   * Call {@link #reset} afterwards.
   *
   * @throws MalformedDataException if it is invalid
   */
  public void verifyEntry(Entry entry, int streamId) {
    reset(entry.verify());
    int recordCount = 0;
    while (type == EntryType.DATA && batch.nextBatch()) {
      batch.verifyBatch();
      if (batch.getStreamId() != streamId) {
        throw new MalformedDataException("batch has streamId=" + batch.getStreamId());
      }
      recordCount += batch.getRecordCount();
    }
    if (type.isSelection()) {
      while (nextSelectedRecord()) {
        recordCount++;
      }
    } else if (recordCount != entry.getRecordCount()
        || (recordCount == 0 && type == EntryType.DATA)) {
      throw new MalformedDataException(
          "entry has recordCount=%d and %d records".formatted(entry.getRecordCount(), recordCount));
    }
  }

  /** Moves to the next record of a verified entry, or returns false at its end. */
  public boolean nextRecord() {
    if (type != EntryType.DATA) {
      return type.isSelection() && nextSelectedRecord();
    }
    if (offset < baseOffset || !batch.nextRecord()) {
      if (!batch.nextBatch() || !batch.nextRecord()) {
        return false;
      }
      batchOffset = offset + 1;
    }
    offset++;
    tag = batch.getRecordTag();
    payloadIndex = batch.getRecordIndex();
    payloadLength = batch.getRecordLength();
    return true;
  }

  /** Returns the entry's body, which {@link #getPayloadIndex} refers to. */
  public ByteBuf getBody() {
    return body;
  }

  public long getOffset() {
    return offset;
  }

  public long getTag() {
    return tag;
  }

  public long getProducerEpoch() {
    return type == EntryType.DATA
        ? batch.getProducerEpoch()
        : body.getLong(
            payloadIndex - SelectionFormat.RECORD_HEADER_BYTES + SelectionFormat.PRODUCER_EPOCH);
  }

  /** Requires an entry that is not a plain {@link EntryType#SELECTION}. */
  public long getSequence() {
    return type == EntryType.DATA
        ? batch.getBaseSequence() + offset - batchOffset
        : body.getLong(payloadIndex + payloadLength);
  }

  /**
   * Returns whether this entry has no later record of the batch. Requires an entry that is not a
   * plain {@link EntryType#SELECTION}.
   */
  public boolean isBatchEnd() {
    return type == EntryType.DATA
        ? getSequence() == batch.getLastSequence()
        : body.getBoolean(payloadIndex + payloadLength + Long.BYTES);
  }

  public int getPayloadIndex() {
    return payloadIndex;
  }

  public int getPayloadLength() {
    return payloadLength;
  }

  private boolean nextSelectedRecord() {
    int header = selectionIndex;
    if (header == body.writerIndex()) {
      return false;
    }
    payloadIndex = header + SelectionFormat.RECORD_HEADER_BYTES;
    int detailBytes = type == EntryType.DETAILED_SELECTION ? SelectionFormat.DETAIL_BYTES : 0;
    int available = body.writerIndex() - payloadIndex - detailBytes;
    payloadLength = available < 0 ? -1 : body.getInt(header + SelectionFormat.LENGTH);
    if (payloadLength < 0 || payloadLength > available) {
      throw new MalformedDataException(
          "selected record length=%d is invalid with %d bytes remaining"
              .formatted(payloadLength, body.writerIndex() - header));
    }
    long nextOffset = baseOffset + body.getInt(header);
    if (nextOffset <= offset || nextOffset >= endOffset) {
      throw new MalformedDataException(
          "selected record offset=%d is not between %d and endOffset=%d"
              .formatted(nextOffset, offset, endOffset));
    }
    offset = nextOffset;
    selectionIndex = payloadIndex + payloadLength + detailBytes;
    tag = body.getLong(header + SelectionFormat.TAG);
    return true;
  }
}
