package io.orderbus.kafka.produce;

import io.orderbus.client.RecordBatch;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.kafka.topic.TagHeader;
import io.orderbus.server.process.CommandException;
import java.util.Iterator;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka batch as one atomic write.
 *
 * @param producerId negative unless the producer is idempotent
 * @param baseSequence Kafka's sequence of the first record, which counts from 0 modulo 2^31
 */
record DecodedBatch(long producerId, short producerEpoch, int baseSequence, RecordBatch records) {
  /**
   * Throws a {@link RequestException} if {@code input} is invalid, or if a stream would lose part
   * of it.
   */
  static DecodedBatch decodeRecords(@Nullable BaseRecords input) {
    try {
      Iterator<MutableRecordBatch> batches =
          (input instanceof MemoryRecords records ? records : MemoryRecords.EMPTY).batchIterator();
      if (!batches.hasNext()
          || !(batches.next() instanceof DefaultRecordBatch batch)
          || batches.hasNext()) {
        throw createRefusal("a partition needs exactly one batch of record format 2");
      }
      batch.ensureValid();
      if (batch.isTransactional() || batch.isControlBatch()) {
        throw createRefusal("transactions are not supported");
      }
      if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
        throw createRefusal("a batch with a producer id needs an epoch and a sequence");
      }
      return new DecodedBatch(
          batch.producerId(), batch.producerEpoch(), batch.baseSequence(), copyRecords(batch));
    } catch (KafkaException e) {
      throw createRefusal(CommandException.formatMessage(e));
    }
  }

  boolean isIdempotent() {
    return producerId >= 0;
  }

  private static RecordBatch copyRecords(DefaultRecordBatch batch) {
    var records = new RecordBatch();
    try (CloseableIterator<Record> iterator =
        batch.streamingIterator(BufferSupplier.NO_CACHING, RecordBatch.MAX_BYTE_COUNT)) {
      while (iterator.hasNext()) {
        Record record = iterator.next();
        if (record.hasKey() || !record.hasValue()) {
          throw createRefusal("a stream stores no keys and no null values");
        }
        long tag = TagHeader.parseHeaders(record.headers());
        try {
          records.addRecord(tag, record.value());
        } catch (IllegalArgumentException e) {
          throw new RequestException(Errors.MESSAGE_TOO_LARGE, CommandException.formatMessage(e));
        }
      }
    }
    // A client advances its sequence by the batch's range of offsets.
    if (records.getRecordCount() == 0
        || records.getRecordCount() != batch.lastOffset() - batch.baseOffset() + 1) {
      throw createRefusal("a batch needs at least one record, and one for each of its offsets");
    }
    return records;
  }

  private static RequestException createRefusal(String message) {
    return new RequestException(Errors.INVALID_RECORD, message);
  }
}
