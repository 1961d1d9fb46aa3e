package io.orderbus.benchmark.kafka;

import io.orderbus.benchmark.PeerProducer;
import io.orderbus.rig.bus.AnswerListener;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to one topic. A batch is ordered but not atomic, which spares Kafka the round trips of a
 * transaction. For use by one thread.
 */
final class TopicProducer implements PeerProducer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicProducer.class);

  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final AnswerListener listener;
  private final List<ProducerRecord<byte[], byte[]>> batch = new ArrayList<>();

  /** Blocks until the topic's metadata is known, so that a send does not. */
  TopicProducer(Producer<byte[], byte[]> producer, String topic, AnswerListener listener) {
    this.producer = producer;
    this.topic = topic;
    this.listener = listener;
    producer.partitionsFor(topic);
  }

  @Override
  public boolean tryAppendRecord(ByteBuffer payload, long correlationId) {
    addBatchRecord(payload);
    return tryAppendBatch(0, correlationId);
  }

  @Override
  public void addBatchRecord(ByteBuffer payload) {
    byte[] value = new byte[payload.remaining()];
    payload.get(payload.position(), value);
    batch.add(new ProducerRecord<>(topic, 0, null, value));
  }

  @Override
  public boolean tryAppendBatch(long cursor, long correlationId) {
    Callback callback = new WriteCallback(correlationId, batch.size());
    batch.forEach(record -> producer.send(record, callback));
    batch.clear();
    return true;
  }

  /** Answers a write after its last record. Kafka completes a partition's records in order. */
  private final class WriteCallback implements Callback {
    private final long correlationId;
    private int pendingRecordCount;
    private long firstOffset = -1;

    WriteCallback(long correlationId, int recordCount) {
      this.correlationId = correlationId;
      pendingRecordCount = recordCount;
    }

    @Override
    public void onCompletion(RecordMetadata metadata, @Nullable Exception exception) {
      if (exception != null) {
        LOGGER.warn("Write {} to {} failed: {}", correlationId, topic, exception.toString());
        listener.handleUnknown(correlationId);
        return;
      }
      if (firstOffset < 0) {
        firstOffset = metadata.offset();
      }
      if (--pendingRecordCount == 0) {
        listener.handleCommitted(correlationId, firstOffset);
      }
    }
  }
}
