package io.orderbus.kafka.fetch;

import io.orderbus.kafka.topic.TagHeader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Encodes consecutive records for one response. The records of a Kafka batch share one log append
 * time, so each millisecond starts a batch.
 */
final class RecordEncoder {
  private static final int INITIAL_BYTES = 1024;
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /** Exceeds a batch's header plus the fields and the tag of one record. */
  private static final int MAX_OVERHEAD_BYTES = 256;

  private final int leaderEpoch;
  private final ByteBufferOutputStream bytes = new ByteBufferOutputStream(INITIAL_BYTES);
  private final DataOutputStream output = new DataOutputStream(bytes);

  /** The library copies a read-only buffer byte by byte, but an array at once. */
  private ByteBuffer value = ByteBuffer.allocate(0);

  private int batchPosition;
  private int batchRecordCount;
  private long batchOffset;
  private long batchTimeMillis;

  RecordEncoder(int leaderEpoch) {
    this.leaderEpoch = leaderEpoch;
  }

  void addRecord(long offset, long timestampMicros, long tag, ByteBuffer payload) {
    int length = payload.remaining();
    if (bytes.remaining() < length + MAX_OVERHEAD_BYTES) {
      bytes.ensureRemaining(bytes.position() + length + MAX_OVERHEAD_BYTES);
    }
    long timeMillis = timestampMicros / 1000;
    if (batchRecordCount == 0 || timeMillis != batchTimeMillis) {
      finishBatch();
      batchPosition = bytes.position();
      batchOffset = offset;
      batchTimeMillis = timeMillis;
      bytes.position(batchPosition + HEADER_BYTES);
    }
    if (value.capacity() < length) {
      value = ByteBuffer.allocate(2 * length);
    }
    value.limit(length).put(0, payload, payload.position(), length);
    try {
      DefaultRecord.writeTo(output, batchRecordCount, 0, null, value, TagHeader.createHeaders(tag));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batchRecordCount++;
  }

  int getByteCount() {
    return bytes.position();
  }

  MemoryRecords finishRecords() {
    finishBatch();
    return MemoryRecords.readableRecords(bytes.buffer().slice(0, bytes.position()));
  }

  private void finishBatch() {
    if (batchRecordCount == 0) {
      return;
    }
    int batchBytes = bytes.position() - batchPosition;
    DefaultRecordBatch.writeHeader(
        bytes.buffer().slice(batchPosition, batchBytes),
        batchOffset,
        /* lastOffsetDelta= */ batchRecordCount - 1,
        batchBytes,
        DefaultRecordBatch.MAGIC_VALUE_V2,
        CompressionType.NONE,
        TimestampType.LOG_APPEND_TIME,
        batchTimeMillis,
        batchTimeMillis,
        DefaultRecordBatch.NO_PRODUCER_ID,
        DefaultRecordBatch.NO_PRODUCER_EPOCH,
        DefaultRecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        leaderEpoch,
        batchRecordCount);
    batchRecordCount = 0;
  }
}
