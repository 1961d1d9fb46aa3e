package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import java.util.OptionalInt;

/**
 * Iterates over concatenated batches in {@link BatchFormat}, and over the records of the current
 * batch. Reusable; allocates nothing per batch or record, and never moves the buffer's indexes.
 */
public final class BatchReader {
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int start;
  private int end;
  private int recordsEnd;
  private int recordIndex;
  private int recordLength;
  private long recordTag;
  private boolean lacksRecords;

  // The header is read once, because each read of a ByteBuf slice is a checked virtual call.
  private int expectedChecksum;
  private int version;
  private int flags;
  private int recordCount;
  private int streamId;
  private long producerEpoch;
  private long baseSequence;

  /** Positions this reader before the first batch in the readable bytes of {@code batches}. */
  public BatchReader reset(ByteBuf batches) {
    buffer = batches;
    lacksRecords = false;
    end = batches.readerIndex();
    return this;
  }

  /** Positions this reader before the first batch of a data entry. */
  public BatchReader reset(Entry entry) {
    reset(entry.bytes());
    end += Entry.HEADER_BYTES;
    lacksRecords = entry.getType() == EntryType.BATCH_HEADERS;
    return this;
  }

  /**
   * Moves to the next batch, or returns false at the end.
   *
   * @throws MalformedDataException if the batch's length is invalid
   */
  public boolean nextBatch() {
    start = end;
    int remaining = buffer.writerIndex() - start;
    if (remaining == 0) {
      return false;
    }
    long lengthAndChecksum = remaining < BatchFormat.HEADER_BYTES ? 0 : buffer.getLong(start);
    int length = (int) (lengthAndChecksum >> Integer.SIZE);
    if (length < BatchFormat.HEADER_BYTES || length > Math.min(remaining, Limits.MAX_BATCH_BYTES)) {
      throw new MalformedDataException(
          "batch length=%d is invalid with %d bytes remaining and a limit of %d"
              .formatted(length, remaining, Limits.MAX_BATCH_BYTES));
    }
    end = start + length;
    expectedChecksum = (int) lengthAndChecksum;
    long versionToStreamId = buffer.getLong(start + BatchFormat.VERSION);
    version = (int) (versionToStreamId >>> 56);
    flags = (int) (versionToStreamId >>> 48) & 0xFF;
    recordCount = (int) (versionToStreamId >>> 32) & 0xFFFF;
    streamId = (int) versionToStreamId;
    producerEpoch = buffer.getLong(start + BatchFormat.PRODUCER_EPOCH);
    baseSequence = buffer.getLong(start + BatchFormat.BASE_SEQUENCE);
    recordsEnd = end - (hasCursor() ? BatchFormat.CURSOR_BYTES : 0);
    rewindRecords();
    return true;
  }

  /**
   * Checks the current batch's checksum, version and record framing.
   *
   * @throws MalformedDataException if one is invalid
   */
  public void verifyBatch() {
    int checkedIndex = start + BatchFormat.VERSION;
    if (Checksums.computeChecksum(buffer, checkedIndex, end - checkedIndex) != expectedChecksum) {
      throw createError("checksum mismatch");
    }
    if ((version != BatchFormat.UNTAGGED_VERSION && !hasTags())
        || flags > BatchFormat.CURSOR_FLAG) {
      throw createError("unsupported version=%d or flags=%d".formatted(version, flags));
    }
    int foundCount = 0;
    boolean hasTaggedRecord = false;
    while (nextRecord()) {
      foundCount++;
      hasTaggedRecord |= recordTag != BatchFormat.NO_TAG;
    }
    if (hasTaggedRecord != hasTags()) {
      throw createError("version=%d, but no record has a tag".formatted(version));
    }
    if (foundCount == 0 || foundCount != recordCount) {
      throw createError("recordCount=%d with %d records".formatted(recordCount, foundCount));
    }
    rewindRecords();
  }

  /**
   * Moves to the next record of the current batch, or returns false at its end.
   *
   * @throws MalformedDataException if the record's length is invalid
   */
  public boolean nextRecord() {
    int header = recordIndex + recordLength;
    int remaining = recordsEnd - header;
    if (remaining == 0) {
      return false;
    }
    int available = remaining - BatchFormat.RECORD_HEADER_BYTES;
    int length = available < 0 ? -1 : buffer.getInt(header);
    recordTag = BatchFormat.NO_TAG;
    if (length < 0 && available >= Long.BYTES && hasTags()) {
      recordTag = buffer.getLong(header + BatchFormat.RECORD_HEADER_BYTES);
      if (recordTag == BatchFormat.NO_TAG) {
        throw createError("a tagged record has tag=0");
      }
      length &= ~BatchFormat.TAG_BIT;
      available -= Long.BYTES;
      header += Long.BYTES;
    }
    if (length < 0 || length > Math.min(available, Limits.MAX_RECORD_BYTES)) {
      throw createError(
          "record length=%d is invalid with %d bytes remaining and a limit of %d"
              .formatted(length, remaining, Limits.MAX_RECORD_BYTES));
    }
    recordIndex = header + BatchFormat.RECORD_HEADER_BYTES;
    recordLength = length;
    return true;
  }

  /**
   * Returns the CRC32C of {@code count} encoded records of the current batch, from the one at
   * {@code firstIndex}, or empty unless it has them all. Moves to the last of them.
   */
  public OptionalInt computeRecordChecksum(int firstIndex, int count) {
    if (count < 1 || count > recordCount - firstIndex) {
      return OptionalInt.empty();
    }
    rewindRecords();
    skipRecords(firstIndex);
    int startIndex = recordIndex + recordLength;
    skipRecords(count);
    return OptionalInt.of(
        Checksums.computeChecksum(buffer, startIndex, recordIndex + recordLength - startIndex));
  }

  /** Returns the index in the buffer of the current record's payload. */
  public int getRecordIndex() {
    return recordIndex;
  }

  public int getRecordLength() {
    return recordLength;
  }

  /** Returns the current record's tag, or {@link BatchFormat#NO_TAG}. */
  public long getRecordTag() {
    return recordTag;
  }

  /** Returns whether any record of the current batch has a tag. */
  public boolean hasTags() {
    return version == BatchFormat.TAGGED_VERSION;
  }

  /** Appends the current batch without its records. Its former length replaces the checksum. */
  void copyHeaderTo(ByteBuf output) {
    if (recordsEnd < start + BatchFormat.HEADER_BYTES) {
      throw createError("no space for its cursor");
    }
    output.writeInt(BatchFormat.HEADER_BYTES + end - recordsEnd).writeInt(getLength());
    output.writeBytes(
        buffer, start + BatchFormat.VERSION, BatchFormat.HEADER_BYTES - BatchFormat.VERSION);
    if (hasCursor()) {
      output.writeLong(getCursor());
    }
  }

  /** Appends the current batch to {@code output}. */
  public void copyBatchTo(ByteBuf output) {
    output.writeBytes(buffer, start, getLength());
  }

  /** Returns the length of the batch without its header and cursor. */
  public int getRecordBytes() {
    return getLength() - BatchFormat.HEADER_BYTES - (hasCursor() ? BatchFormat.CURSOR_BYTES : 0);
  }

  public int getLength() {
    return end - start;
  }

  /** Returns the length with the records, which a {@link BatchHeaders} entry omits. */
  public int getOriginalLength() {
    return lacksRecords ? expectedChecksum : getLength();
  }

  public int getStreamId() {
    return streamId;
  }

  public long getProducerEpoch() {
    return producerEpoch;
  }

  public long getBaseSequence() {
    return baseSequence;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the sequence of the current batch's last record. */
  public long getLastSequence() {
    return getBaseSequence() + getRecordCount() - 1;
  }

  public boolean hasCursor() {
    return (flags & BatchFormat.CURSOR_FLAG) != 0;
  }

  /** Returns the cursor of a batch that {@link #hasCursor has one}. */
  public long getCursor() {
    return buffer.getLong(recordsEnd);
  }

  private void skipRecords(int count) {
    for (int index = 0; index < count; index++) {
      nextRecord();
    }
  }

  private void rewindRecords() {
    recordIndex = start + BatchFormat.HEADER_BYTES;
    recordLength = 0;
  }

  private MalformedDataException createError(String cause) {
    return new MalformedDataException(
        "invalid batch: %s: streamId=%d, producerEpoch=%d, baseSequence=%d"
            .formatted(cause, getStreamId(), getProducerEpoch(), getBaseSequence()));
  }
}
